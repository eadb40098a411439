# Lists of words hold up a small channel's models

**Found by** a model tester, on real processes with the default link and cache. A market of 150,000 records had lists for two fields,
and `add-channel` moved 200 keys. In each of two runs, six new terminals waited 4 to 38 s for one of their prices, in an announced
cycle of 5 s. On feeds without lists, twelve of twelve waited 2 s. A watch that was open through the split did not pause.

**Cause,** from reading the code. `Schedule::write_models` airs all the lists with each airing of the models, in 3% of the channel's own
air. Here the answers came 42 s apart, where models should air every 3.5 s. `create` makes no lists for a feed with channels, but
`add-channel` keeps them.

**Fix.** A channel plans its models as if it had at least an equal part of the free air. `share_link` gives it at least twice what they and
[its old values](old-values-of-a-small-channel.md) take.

**Cost.** Such channels take air from the large ones, whose cycle grows: at most about 6% for models, by calculation.

**Test.** `test_a_new_terminal_reads_a_small_channel_of_a_feed_with_words_in_a_few_cycles`.

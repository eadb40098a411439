# A seat got the words of a channel that it was never sold

**Found by** a model tester. A channel was split off an encrypted feed of prose. A seat that was granted only the other one had, in its saved cache, all
eight words that only the unsold records held.

**Cause.** Lists of words are learnt from a feed's first file if it has one channel. They outlived a split, and air on every channel.

**Fix.** No feed has lists, seats and several channels at once. An encrypted feed is created without lists. `add-channel` and `seats prepare` refuse to
complete the three, and a rebuild or a restore drops the lists. Dropping them in a running feed was passed over, since terminals hold pages that are coded with them.

**Cost.** The prose of an encrypted feed of one channel airs without lists, as that of a feed with channels always did. That was not measured.

**Tests.** The last three in `test_listed_words.py`.

# A small channel has too little air for its old values

**Found by** a model tester, on real processes with the default link and cache, and no loss. Beside a market of 20 MB, a channel of 1,500
keys had 400 listed and 400 deleted in each second. In two runs, 12 of 16 snapshots that paused for 3 s aborted with `no_old_versions`.
Reports took 3.5% of the link, and old values got under 1%. With the same load in one channel, eight of eight finished, and old values took 1.7%.

**Cause,** from reading the code. `share_link` divides the free air by the channels' sizes, and counts no need for old values. `plan_air`
then gives those at most a fifth of their own channel's part.

**Fix.** A channel plans its old values as if it had at least an equal part of the free air, or its part of all changes if that is more. `share_link` gives it at least twice what
they and its models take.

**Cost.** While a small channel has many old values, the others turn more slowly.

**Test.** `test_a_snapshot_outlasts_a_removal_in_a_small_channel`.

# A small channel has too little air for its old values (open)

**Found by** a model tester, on real processes with the default link and cache, and no loss. Beside a market of 20 MB, a channel of 1,500
keys had 400 listed and 400 deleted in each second. In two runs, 12 of 16 snapshots that paused for 3 s aborted with `no_old_versions`.
Reports took 3.5% of the link, and old values got under 1%. With the same load in one channel, eight of eight finished, and old values took 1.7%.

**Cause,** from reading the code. `share_link` divides the free air by the channels' sizes, and counts no need for old values. `plan_air`
then gives those at most a fifth of their own channel's part.

**No fix was tried.** The link could give each channel the air for its old values first, as it does for reports.

**Test.** `test_a_snapshot_outlasts_a_removal_in_a_small_channel` is a strict expected failure.

# After the clocks have been ahead, a roll deletes keys before their grace is over

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** A key is deleted by "The first roll once it has been marked for `grace_days`" (docs/loading.md).

**How it showed.** Five keys are marked, with a grace of 30 days. All three servers' clocks go 40 days ahead for some seconds and are set right, and
the servers are restarted. The same file is then rolled again, with every clock right. The status does say that feed time is ahead. The roll exited
with 0 and deleted all five, one with a write that had just been acknowledged, in 3 of 3 runs. With no step of the clocks it deleted none.

**Cause**, from reading the code. `CommittedState` (src/server/sequencer/committed_state.cpp) gives `LoadState::set_time` the feed time, which never
goes back, and not the feed clock's reading. So the date stays ahead until the clocks catch up. By the code, `has_expired` and new marks use that date
too, and a step of one day is enough for a key in its last day.

**Fix.** The date is that of the feed clock's reading in the last entry. A roll while every clock is still ahead goes by those clocks.

**Test.** `test_a_roll_keeps_the_grace_after_fast_clocks_were_set_right`.

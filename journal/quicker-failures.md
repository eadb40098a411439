# Failures that show early

**The problem.** The whole run took 40 to 50 minutes, a failure in an end-to-end test first showed after 16, and the next run deleted a failed one's logs.

| Change | What it gives | Measured |
|---|---|---|
| `tools/stages --stop-early` and `make test-early` | The changed end-to-end files run first, and the first failure ends the run. | Not timed |
| A failed run's output moves to `build/failed-runs`, with `times.txt`. | Its logs outlast the next run. | |
| The tests of `cluster` run in 12 shards. | Their stage no longer waits for one process. | The shards took 396 s together. With four at a time on four cores, the stage took 213 s, in one run on a busy machine. |
| Sanitized builds map their folder out of the tables of lines. | Checkouts share their ccache. | Not timed by itself |

**A wrong guess.** A study had `cluster` as a likely cause of the last phase's 10 to 20 minutes. It takes under seven, and the plain end-to-end tests of real time took eight with five workers, so those set the phase's length.
Only two shards now run at a time, since four would crowd the sanitized ones more than before for no gain.

**Not built.**

- Running the unit tests of real time beside the packages' tests would give the last phase a third more cores. But compilers would share the disk with etcd again, which has failed tests before.
- A cache of the passes of clang-tidy and of the simulations saves nothing when a header that all include has changed, as it does in most runs.
- A fresh process for each file of tests.

So a run that passes is hardly shorter than it was, and the aim of 30 minutes stands.

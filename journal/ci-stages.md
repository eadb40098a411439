# A test run of a quarter of an hour

## The problem

`make test` took 29 minutes on 32 cores, and refused two of five submissions. It compiled the tree three times and parsed it a fourth,
a file at a time. Eight workers ran the end-to-end tests, which all waited for the packages. Tests that keep real time shared cores with
compilers, and three of them had been eased for that. This entry replaces the schedule in [the earlier one](test-suite.md).

The figures are single runs on a shared machine, at a load average of 50 to 100, with the code of 0.4.0 or soon after. They include no whole run.

## Each saving by itself

Processor seconds for a folder with its tests, without ccache:

| Folder | clang-tidy, by file | As a unit | Sanitized build, by file | In units of 16 files |
|---|---|---|---|---|
| `store` | 67 | 58 | 63 | 26 |
| `engine` | 60 | 33 | 65 | 37 |
| `broadcast` | 180 | 27 | 126 | 63 |
| `terminal/core` | 245 | 47 | 248 | 86 |
| These four | 552 | 165 | 502 | 212 |

| Change | Measured | Saving |
|---|---|---|
| clang-tidy by units | 1,950 s for the whole tree | About 4,600 s, if the four folders are typical |
| The sanitized build by units | 2,780 s, with three folders still by file | About 3,000 s, likewise |
| The fuzzers' build by units | 800 s | The smaller tree of the earlier entry took 1,200 s. |
| Twelve workers in each of two end-to-end runs, where each had eight, and tests that share no feed on any worker | Eight workers on six cores passed 682 tests. A worker kept 0.47 cores busy. | Only waiting |
| Tests start once the programs are built, and only the packages' tests wait for the packages. | The packages took 460 s, and 139 s by the clock. | Only waiting |
| Twelve planted bugs in each run | 268 took 1,660 s, with a warm ccache. | It costs about 75 s, and twelve copies of the build. |

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How clang-tidy gets a unit | `#include` each source, or join their text | Text. With includes, the checks of the main file alone need a second parse of every file, which is most of the cost. A directive between files resets the check for repeated includes. |
| Unused using-declarations | Trust the unit, or check alone | Alone, for the 77 files that have one. In a unit, a later file's use hides the warning. That is why `store` gains so little. |
| The build with GCC | By units, or by file | By file. It is what ships and what people rebuild, it alone shows a missing include, and the planted bugs reuse its objects. |
| Cores for real time | Low priority for compilers, a fixed share, or a share that is given back | A quarter, given back when those tests end. Priorities were already in use when tests failed, and a fixed share would idle through the tail. |
| What runs the stages | `make -k -j`, or a script | A script, `tools/stages`. In `make`, a stage that only waits for another is not run if that fails. |
| Which bugs may be drawn | All, or the quick ones | Those in `.cpp` files with a unit test that starts no real cluster or terminal. The median bug took 4 s. The five that took 96 to 204 s all started one. |

Two warnings were planted at the end of each of the tree's 828 sources, one of them from a check of the main file alone. clang-tidy reported them all.
About thirty file-local names clashed. The old filter for headers, meant to skip `.pb.h`, had also skipped `glob.h`.

Of those 268 bugs one survived, because a later defence acted first in its test. It has a new story. The first sanitized run
[found a fault](bugs/damaged-member-id.md) that shows only with some random ids, and so could refuse any run.

## The three changes that hid faults

**The slow disk's start** is allowed 60 s again. With 900 ms a sync, it is about 44 syncs in series, over half of them etcd's, and takes 39 s.
The guess had been that a late probe replaced the member. That never happened in 40 starts with stalls:

| Stalls of the server and its member | Starts | Seconds to the air |
|---|---|---|
| One of 2 s, moved in half seconds through the last third | 28 | 42 to 48 |
| Up to 1 s, every few seconds | 6 | 40 to 42 |
| Up to 2 s, likewise | 6 | 49 to 76 |

Two rules multiply a stall, both as designed. The promise file's two syncs take 1.8 s of the 2.5 s after which a disk counts as
unwritable, and the server then waits for a write that is quick enough, which cost up to 11 s. And a late commit makes the broadcaster stand down, which cost 12 s.
The failed run left no log, so this shows a sufficient cause and not that run's. At 1,250 ms a sync the disk is always unwritable, and a lone server says so and waits.

**The sanitized `test_everything_at_once`** no longer runs alone, and is unchanged. Its scans meet a cliff:

| Build and cores | Cache and writes | A whole scan |
|---|---|---|
| Plain, two | 1 MB | 0.1 to 0.3 s, in 120 pieces |
| Sanitized, four | 64 MB | 0.6 to 4.1 s, in 4 pieces, and none aborted |
| Sanitized, four | 1 MB, without the large batches | 1.5 to 6.3 s, and none aborted |
| Sanitized, four | 1 MB | Three took 1.9 to 2.7 s, and three aborted. |
| Sanitized, two | 1 MB | Three took 4 to 7 s, and 21 aborted. The test passed in 212 s. |

Scans that ended within 3 s used only what the terminal held. Slower ones, under batches of 3,000 keys, needed old values from the air, and
mostly were still waiting for those when the snapshot's 8 s ran out. The sanitizers put a scan at that edge, and any starving pushes it over.
That is [the known limit on old values](bugs/008-aborts-in-waves.md), and no answer was wrong.

**The audit** keeps its feeds on disk again, and passed there on two cores while compilers wrote to the same disk. Tests that must see no takeover stay in memory.

## The first whole runs

On 32 cores, with GCC's objects already in ccache, 4d186878 passed in 1,027 s and 23,200 processor seconds. For its first minutes other
work shared the machine. The longest chain was the sanitized program (236 s), the rest of that build (230 s) and its unit tests (560 s,
5,300 processor seconds), so those tests are where the next minutes are. An earlier run, at a load of up to 320, took 1,984 s and failed in seven stages.

## Tests that failed by chance

| Test | Cause | Fix |
|---|---|---|
| The bench's run had no takeover, or no gap. | The bench took the sender of the last packet for the broadcaster, and now and then that was a standby's probe. It then killed the standby. The failed run left no log, but the scripted fade always gives a gap. | Probes do not count. |
| The uplink's packets could not be sorted. | A probe has no sender, so a tie in time could not be broken. | They are sorted by time alone. |
| Under load, `kestrel handover` said that no server was broadcasting. | Unlike other commands, it and a change of schema did not wait out a takeover. | Both wait up to 10 s. |
| In three of five audits on one core, a server answered SIGTERM with status 1. | A fault of the product. Its stop waited for a model's training, which has the lowest priority, until the 20 s ran out. | Training has threads that outlast the server. |

On that one shared core, the audit's tour also failed once, with a terminal that was still collecting after 35 s. That was not traced. The other 66 tests of real time passed.

## From 19 minutes

726ce950 took 1,142 s and 27,500 processor seconds, which would fill 32 cores for 860 s. For its last 137 s only the sanitized unit tests ran.
No single spot is hot in them. In a sample of `core_test`, coding and training pages took 40%, and AddressSanitizer's own calls 24%.

| Option | Measured, in single runs | Kept |
|---|---|---|
| Undefined behaviour traps, where it called a handler. | `page_training_test` fell from 82 to 59 processor seconds, and its build from 119 to 108. The checks are the same, and four planted faults each left a report. | Yes |
| 92 shards for 30, and the two longest tests cut into 28 | The longest took 62 s in the plain build. | Yes |
| Shorter stacks for each allocation | 84 s, for 82 | No |
| Remember the signatures that have been checked. | libsodium is 48% of a plain `FailoverSimulation`, but the sanitizers do not slow it. | Not built |

No whole run has been timed since.

## Real servers after the builds

Every ready stage used to start at once, so the tests of real servers shared their cores and their disk with compilers, unit tests and fuzzers. Servers take 0.3 s of
silence for a lost broadcaster, and met faults that no test had planned. Those stages now wait for the rest. Only clang-tidy may still run beside them, at the lowest priority.

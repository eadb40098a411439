# A run that does not starve its own servers

## The problem

Correct trees were refused. Each computing stage took 32 jobs and five of them overlapped, so the load reached 160. The tests of real servers
then shared their cores with clang-tidy and with the compilers of the packages' tests. The commit's hash drew the planted bugs, so an edit of a
document could fail. A whole run took 29 minutes on 32 cores, and nothing smaller could be run before a merge. This entry replaces the schedule
in [the earlier one](ci-stages.md).

The figures are single runs on three cores of a busy machine. They include no whole run.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| One limit of jobs | Stages in turn, a fixed share for each, or a pool of slots | A pool. In turn, the machine idles through the tail of each of 14 stages. A fixed share suits only one state of ccache. The other two were not timed. |
| What holds the pool | Make's job server, or a wrapper round each job | The wrapper, `cmake/slot`. Debian 12's Ninja and CTest do not know the job server. Links and CMake's own runs take no slot. |
| A unit test's timeout | CTest's, or one inside the slot | Inside, since CTest's would count the wait. |
| The packages' tests | On cores of their own beside the tests of real time, or alone | Alone, since each compiles the library. With a cold ccache they took over 900 processor seconds. |
| Ending the servers of a killed run | A signal on the parent's death, or a process namespace | The namespace. That signal comes when the parent's thread ends, so a server that a test's thread started would die early. Outside `tools/stages`, a killed pytest still leaves its servers. |
| The probe of stalls | A thread, or a process | A process, since a thread would measure the interpreter's lock. It only reports, and holds no test back. |
| Retries | Once, or never | Never. About ten failures that looked like chance were faults of the product. |
| Which bugs to plant | By the commit's hash, all, or by the change | By the change, and the nearest to a changed line first. Midway to 0.7.0 that was 168 bugs, in 1,611 processor seconds. One survived, because a new defence acted first in its test. |

A first version made the folder in memory a fixture of the whole file, and so tied every file to one worker.

## `tools/check`

A change of five folders chose 12 programs of unit tests, 30 seeds, six planted bugs and 218 end-to-end cases. Those took 430 s with the
linters and the builds, before clang-tidy. Running every test that links a changed folder, directly or not, would bring in the simulation and the terminal's core for
nearly any change, so only direct links count.

Joining the tests' sources had hidden them, the lab and the commands from clang-tidy, and from the planted bugs' search for a test's program.
Both had read the list of compile commands.

## The first build

| Change | Measured |
|---|---|
| Join the tests, the lab and the commands | It cannot halve `make demo`, since the libraries were 74% of that build in Ninja's log of 0.6.0. |
| Join the libraries too, in sixteens, in a fresh `build/` | `make` took 1,343 processor seconds without ccache. Every tenth of the 681 files that 0.6.0 compiles took 300 s, so about 3,000 for all. |
| Ask pkg-config about gRPC once | The second look-up took 14 of the 34 s of a first configuration. |
| Pack the Python module that is built | The wheel used to compile the terminal library again. After `make`, `make package` took 78 s. |

GCC warns falsely of joined sources (`-Wsubobject-linkage`), so that build has no warnings. The tests' build stays by file, and has them all. The
packages that the tests try come from the joined build, since that is what a fresh clone makes.

## The first whole run

With a partly warm ccache, the first phase took 13.5 minutes and the packages' tests 2.6. On 16 cores each, the plain end-to-end tests took 10.6 minutes, and the
sanitized ones were then at 62%. So the sanitized now have three fifths of the cores.

Each of its failures had a cause in the tree, and none came from a stall:

| Failure | Cause |
|---|---|
| Four tests of lineages | A fault of the product. The supervisor's new core gave its own server a clock of zero, so a lone server began its lineages from 1970. Its simulation models no clocks. |
| Four tests of the simulation's checker | A stricter bound on late carriers threw on their made-up beacons. It was taken back, since those tests need rewriting with it. |
| The start of a loss before a relay | The test was wrong. Its report sometimes passes the filter, and a terminal then reads it. Why it passes was not traced. |
| The version in the changelog | Its heading had a remark. |

## Tests that failed by chance

| Test | Cause | Fix |
|---|---|---|
| `CloggedLinks.AreFullOnTheMembersPort` | It saw the clog and then asked again. | The first sight counts. |
| `test_a_restore_refuses_writes_until_every_seat_has_had_its_turn` | The refusal took 85 of the 120 s that the rig waits. | `RestoredSeats` holds the same 20,000 seats to 120 s in simulated time, where they take 71. The real server has 6,000. |
| Those of failing destinations and of witnesses | They forbid a takeover, and ran in the crowd. | They are marked `real_time`. |
| `test_a_recovery_does_not_pass_over_a_damaged_disk_that_holds_more` | Starved, it reached the first checkpoint, and `recover` rightly gave another reason. | The same mark |

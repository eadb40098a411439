# A disk that hangs keeps restarted servers out

**Found by** a model tester, on real servers with a frozen file system. Both faults were [mended later](../sites-and-silent-voters.md#hung-disks), and the rest of this entry is from before that.

| How it showed | Cause |
|---|---|
| Of five, while s1's disk hung, a restarted server did not rejoin in 100 s, in 3 of 3 runs. | A joining etcd takes its id from the first member that answers, in order of URLs. The hung one still answers, with a list from before the removal, so the new member starts under its removed id. |
| Of three, the others stayed down after a restart. The hung server did not end on SIGTERM, and `replace` refused it as running. | Its supervisor waits for the killed member to end, and meanwhile says that it votes. |

**What was tried.** Each was shown again with strace in place of the frozen disk. The first passes when the hung server is the last in order, and the second when the member can end. No fix was built.

**What was weighed.** A new spelling of the URL would only make etcd refuse the stale list, and etcd cannot be told whom to ask. So the hung voter would have to be removed while its supervisor answers.
A supervisor that stopped waiting for its member would next hang in reading the disk. Both need a new state in the rule for old disks, and in its model.

**Tests.** `test_one_of_five_rejoins_while_the_disk_of_the_first_hangs` and `test_a_server_whose_disk_hangs_can_be_stopped_and_replaced` now pass.
The first fault remains where no more voters can be removed. `test_a_server_joins_three_voters_of_five_while_the_first_hangs` is its expected failure.

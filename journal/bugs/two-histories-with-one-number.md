# Two histories with one lineage number were not told apart

**Found by** a model, by reading. It was not shown on real servers.

**How it would show.** Two starts from copies of the same disks can draw one number if the clock has gone back. A disk of one that joined the other kept its own checkpoint, and so served other records.

**Cause.** The log and the air have a random name for each lineage. Checkpoints and the supervisors' reports had only the number.

**Fix.** A checkpoint has the name too. A server or a recovery passes over one that the log knows by another name. If two logs of one generation have different names, the servers ask which history to keep.

A disk that joined running servers still gave up its history, which was then shown on real servers. So the log now keeps the number, name and last version of its last 200 lineages.
A disk that has served a version which they lack neither joins nor lets a seed go on.

**Cost.** A server that has missed a generation reads its log before it joins.

**Left.** The log cannot judge a lineage from before those 200, or from before the last start of 0.5.0. Checkpoints of 0.5.0 have no name.

**Tests.** `Checkpointer.PassesOverAnotherHistoryWithTheSameLineage`, `DiskRule.TwoStartsFromTheSameCopiesAreTwoHistories`,
`DiskRule.ADiskOfAnotherStartFromTheSameCopiesDoesNotJoinUnasked` and `test_a_disk_of_another_start_from_the_same_copies_does_not_join`.

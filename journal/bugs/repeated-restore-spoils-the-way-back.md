# A repeated restore spoils the way back

**Found by** a model tester, on real processes.

**Promise.** An interrupted restore can be run again, and four steps lead back to what it discarded (docs/operations.md).

**How it showed.** A restore and its three servers were killed just after the restored log had begun, and it was run again. The steps back were then followed, in two runs.
In both, `recover` was refused on a server that held the discarded history: "s1 holds a later checkpoint, of version 13. Recover there". That was the backup's version.
In one run that server's own copy also led to the backup, so taking the advice would have lost every write since. In the other its copy led to the discarded history.

**Cause.** `keep_discards` runs only once a log has opened. It then puts the first restore's checkpoint and log in one folder with the earlier history's, which they outrank.

**Fix.** Whatever is later than the last log that the disk has served goes into a folder of its own, `never-served`.

A disk that had lost its log could not tell. So a disk also remembers the first permit that it gave up, and sets apart all from that lineage on.

**Tests.** `test_a_repeated_restore_leaves_a_way_back_on_every_server` and `test_a_repeated_restore_leaves_a_way_back_on_a_disk_that_has_lost_its_log`.

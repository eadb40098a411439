# A restore that was given up won at a later restart of all

**Found by** a model tester, on three real servers.

**How it showed.** `restore` was run on one server, which then stayed off. The operator confirmed it off and went on with the other two,
which acknowledged writes. When it came back and all were restarted, the feed was healthy on the old backup, and all 51 writes were gone.

**The cause.** A permit never lapses, and outranks every log of an earlier lineage.

**What was weighed.** The same disks arise if the server was off first and is restored afterwards, on purpose. The times of the restore
and of the seed would tell the two apart, but only by two machines' clocks. Generation numbers cannot, since emptied disks reuse them.

**The fix.** If the best log that has had a majority of voters lacks the permit's server, nobody seeds. The message gives both ways out:
empty that server's folder, or restore on one of the log's voters.

**The cost.** A restore on a server that is not among the old log's voters must be repeated on one that is, unless the others' disks are empty.

**What stayed.** A restore on a voter won at the next start of all, however long the others had run on meanwhile, until [one rule](old-permit-outranked-later-updates.md) took the place of this fix.

**The tests.** `test_a_restore_that_was_given_up_discards_no_later_writes` and `DiskRule.ARestoreDiscardsNoLogThatHasBeenOpenWithoutItsServer`.

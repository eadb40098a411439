# `backup` hung for five minutes when the quorum went

**Found by** a model tester, once, on real servers.

**Cause.** A checkpoint begins only as a version is applied. A server that had caught up for the request, and then lost its quorum, waited out its whole deadline.

**Fix.** It refuses once it has applied no version for 4 s and the checkpoint has not begun. The command then asks the next server. It costs nothing.

**Test.** `test_a_backup_ends_if_the_quorum_goes_before_its_checkpoint_begins`. A slow checkpoint holds the moment open.

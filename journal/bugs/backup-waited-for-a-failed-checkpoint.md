# `backup` waited five minutes on a server that could not write a checkpoint

**Found by** a model tester, with the first server's disk full and the others sound.

**Cause.** The server's handler waited for a checkpoint, and was not told that writing it had failed.

**Fix.** It refuses as soon as one fails, and `backup` asks the next server. That costs nothing.

**Test.** `test_a_backup_turns_at_once_from_a_server_that_cannot_write_a_checkpoint`.

# An interrupted `backup` left a folder behind

**Found by** a model tester, on real servers.

**How it showed.** After SIGINT or SIGTERM, a folder `kestrel-XXXXXX` stayed beside the target for good, with whatever had been fetched.

**Cause.** The signal ended the process before the folder's owner could remove it.

**Fix.** The command catches both signals, cancels its call to the server and fails with "interrupted". If the file has already come whole, it
finishes the backup instead, which can take the seconds that reading it back needs. Other signals, such as SIGKILL and SIGHUP, still leave the folder.

**Test.** `test_an_interrupted_backup_leaves_nothing`.

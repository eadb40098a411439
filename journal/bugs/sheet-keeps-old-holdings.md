# A sheet went on showing holdings that had been saved over

**Found by** two model testers. With the packaged daemon, a save exited with 0 and the sheet kept its old total. And 67 of 480 saves that ran at once were refused.

**Cause.** A daemon of another user keeps its own copy, and the command found only a daemon on its own state folder. Saves did not wait for the folder's lock.

**Fix.** The packaged daemon posts its address for all users, and the command saves and confirms there. The user's folder notes any daemon that has a copy, and a save that would pass it by is refused. Saves and confirmations wait for the lock.

**Cost.** A library cannot save a portfolio that such a daemon holds, and nor can the command while that daemon is stopped.

**Test.** `test_no_save_passes_by_the_daemon_that_sheets_fetch_from`.

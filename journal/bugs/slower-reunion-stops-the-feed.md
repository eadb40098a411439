# The slower of two `reunite` commands stopped the reunited feed

**Found by** a model tester, on real processes.

**How it showed.** One `reunite` was paused while it read its disk, and another finished. The first then stopped the log on every server, and failed with
"this site has no sound log". A further run was refused, so only a restart of the servers ended the stop. No write was lost.

**Cause.** The command judged the servers before it read the disk, and stopped them afterwards without asking again.

**Fix.** `survive` and `reunite` ask again just before the stop, and are refused if any server has begun a later history. It costs one more question to each server.

**A second fix.** A command that was paused between that question and the stop still did the same. The stop now names the history that the command saw, and a server with a later one refuses it.

**Test.** `test_the_slower_of_two_reunions_does_not_stop_the_feed` fails without the first fix, and `Supervisor.StandsDownOnlyForACommandThatKnowsItsHistoryAndCanResume` without the second.

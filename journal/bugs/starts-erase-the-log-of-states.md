# A thousand commands erased a desk's log of states

**Found by** a model tester (`parcels` 14).

**Cause.** Each start began a file, and each file counted as at least 32 KiB of the 32 MiB.

**Fix.** A start goes on with the last file, if that is whole. It reads at most 1 MiB to do so, on the log's own thread.

**Test.** `StateLog.KeepsEveryStateThroughManyStarts`.

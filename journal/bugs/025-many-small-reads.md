# A function of thousands of single reads barely advanced

Found by a model tester. On an idle feed it had made about 4,000 reads in 40 s.

**Cause.** Once replaying its reads took longer than a version, each run found its next read at a later version, and
started again.

**Fix.** It is [the same](089-transact-spins.md) as for a function that spins: such a function now runs pinned.

**Cost.** None.

**Test.** `Endings.AFunctionOfManyReadsDoesNotRunOnceForEach`.

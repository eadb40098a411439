# On slow disks, one large batch deposed every broadcaster

**Found by** a model tester, with syncs slowed by 40 to 60 ms: a batch of 3.7 MB never committed, with 14 or 15 takeovers
in 64 s.

**Cause.** An entry takes one commit for each 256 KiB, and all had one deadline of 2 s. Admission knew only the air.

**Fix.** Each piece has its own deadline. Admission refuses at once a batch whose pieces would take over 4 s at the
quickest server's time for a commit, and says to split it. That is `TRYAGAIN` and not `ERR`, since a disk may recover.

**Cost.** No other version commits while the pieces do, so on such disks terminals can be stale for up to about 4 s.

**Test.** `BatchEffort.ABatchThatASlowLogCannotCommitInTimeIsRefusedAtOnce`. `LargeBatch.OpensNoGapOnSlowDisks` shows that cost as a strict expected failure.

# Repeats of one batch number took gigabytes

**Found by** two model testers, with no fault.

**How it showed.** A publisher sent one large numbered batch, and then thousands of small ones with the same number. Each
broadcaster in turn grew by gigabytes and was deposed.

**Cause.** Each repeat got a whole copy of the first receipt, while every limit counted only the repeat's own few bytes.
Overdue repeats were answered with no limit at all.

**Fix.** A reply shows only as many results as the repeat has commands, and rows only where it reads. So only those are
decoded and logged, and a repeat costs what its origin has already counted for it. The replies are the same as before.
Overdue repeats may read 4 MiB in a version, and the rest get `TRYAGAIN`.

**Cost.** While the air is closed, a repeat behind 4 MiB of others gets `TRYAGAIN` where it got its first reply.

**Test.** `SequencerTest.ARepeatTakesNoMoreMemoryThanItsOwnCommandsWould`.

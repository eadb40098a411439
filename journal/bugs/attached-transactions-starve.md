# Attached transactions starve each other

**Found by** a model tester, on real processes. It came with [the fix for overtaken results](overtaken-results.md).

**How it showed.** Eight programs on one daemon repeated `transact` with a timeout of 5 s, and functions of 2 to 200 ms. Within 15 s each had failed with `contended`, and
another program's read with a timeout of 0 had blocked for up to 206 ms. Before that fix none failed, and the read took at most 7 ms.

**Cause.** An overtaken function runs again under a hold of its own. A terminal grants one hold at a time, rests for as long as that lasted, and keeps no queue.

**Fix.** A function that runs again shares any hold that is in force, and reads the same snapshot. The hold ends with the last of them, or a second after it began.
In one run of the same load none failed, and the slowest call took 0.78 s.

**Cost.** Holds still take up to half of the time. The read with a timeout of 0 blocked for up to 383 ms, and for 7.8 s of 15 in all.

**Test.** `Guests.OvertakenTransactionsOfTwoProgramsRunAgainTogether`.

**What is left.** `Guests.ATransactionsSecondRunHoldsUpNoOtherProgram` is the expected failure for that cost.

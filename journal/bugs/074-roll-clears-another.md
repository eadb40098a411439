# One roll ended another's unfinished load

**Found by** a model tester, on real processes.

**How it showed.** An FX roll cleared an interrupted equities roll, and answers that mixed two days lost their warning.

**Cause.** Rolls of one series and columns shared a source, though each left some of the series alone.

**Fix.** The source also holds the rights that confine the roll, and the file's keys that lie outside them or outside
the series. Two rolls then share a source only if each overwrites or deletes all that the other wrote.

**Cost.** If rights change between an interruption and the rerun, the mark stays until it is cleared.

**Test.** `test_a_roll_of_other_keys_leaves_an_abandoned_roll_unfinished`.

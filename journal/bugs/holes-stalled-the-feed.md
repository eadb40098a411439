# On slow disks, a flood of batches after a hole stalled the feed

**Found by** a model tester: with syncs of 50 ms, a terminal was stale 39 to 55% of the time.

**Cause.** The log holds a run of equal receipts once, but each of these refusals spelled its own number.

**Fix.** They name only the number that is next.

**Cost.** The message no longer repeats the number that was sent.

**Test.** `BatchEffort.RefusalsAfterAHoleAreAllAlikeSoThatTheLogHoldsOne`.

# A batch's reads did not see its earlier XADD

**Found by** two model testers. `EXISTS` gave 0 for the new entry, and 1 for the one that it had expired.

**Cause.** The planner ran the commands that appends stand for after all the others.

**Fix.** They take their append's place in the batch.

**Test.** `Tapes.ABatchReadsWhatItsEarlierAppendsHaveDone`.

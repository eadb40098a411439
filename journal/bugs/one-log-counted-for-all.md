# One log of edits stood for all in the count of memory

**Found by** `KnownFault.ASnapshotThatIsTriedAgainWithTheSameStepsFinishesInTheLeastCache`. The records that three tries had gathered were let go, and no try finished in ten cycles.

**Cause.** Tracked items counted each of their logs at the size of the first. One long text in that log made every record seem far larger, so the snapshot's trail no longer seemed to fit.
A text in any other log was not counted at all.

**Fix.** The logs' bytes are counted as they change.

**Test.** `TrackedItemsTest.EachLogIsCountedAtItsOwnSize`.

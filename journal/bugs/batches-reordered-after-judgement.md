# Making room in a channel let an old write undo a later one

**Found by** a model tester, with no fault.

**How it showed.** On a feed without credentials, a batch touched a full channel and a free one, and its connection closed. It committed behind a newer write
to the free channel's key, in the same version. That undid 15, 95 and 10 of 1,200 acknowledged writes.

**Cause.** Batches are judged by [the rule for closed connections](../closed-connections.md) in the order in which they are chosen. `move_to_end` then changed
that order, and kept only that of each queue.

**Fix.** A batch that writes a key of a moved one moves too. The sequencer asserts, before the entry is appended, that the writers of each key are in the order of their judgement.

**Cost.** Such a batch may wait one more version. It was not measured.

**Test.** `MoveToEnd.KeepsTheOrderOfBatchesThatWriteOneKey`.

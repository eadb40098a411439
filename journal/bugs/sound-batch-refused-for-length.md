# A sound batch was refused for a length that its record no longer had

**Found by** a model tester, on real processes. It came with [the fix for streams of refusals](refusals-starve-the-publisher.md), and was not released.

**How it showed.** A Python publisher shortened a text of 9,000 bytes, sent a bad batch, and then set another text of that size. The last was refused for good as too long, in 18 and 19 of 20 tries.

**Cause.** A batch behind a hole was judged by the store as it stood before the version. That lacks the batches which the same version had taken in front of the hole.

**Fix.** Such a batch is told nothing of a record's length if a numbered batch of that version sets a text of the key, clears a field of it or deletes it. It is then judged in its turn.

**Cost.** A version that finds such a length looks once through the commands that it has taken.

**Test.** `test_a_batch_behind_a_refused_one_has_the_room_that_one_before_it_made`.

# One piece of a whole scan could be 90 MB

Found by a model tester. Where small records sorted before records of 12 KB, one piece had 90 MB, and the daemon's peak
was 380 MB.

**Cause.** A piece's count of records was chosen by the sizes in the piece before.

**Fix.** A piece ends at the record that takes it past 3 MB. Its records are decoded 2,048 items at a time, and if their
text passes 6 MB it starts again with a quarter of the keys.

**What failed on the way.** Cutting the answer alone left a peak of 233 MB, since all the records were decoded first.

**Cost.** Some records are decoded twice where their size changes sharply.

**Test.** `AnswerSize.APieceOfAScanEndsWhereTheRoomDoes` and `APieceOfAScanHoldsNoMoreRecordsThanItCanGive`.

# One piece of a whole scan could be 90 MB

Found by a model tester. Where small records sorted before records of 12 KB, one piece had 90 MB.

**Cause.** A piece's count of records was chosen by the sizes in the piece before.

**Fix.** A piece ends at the record that takes it past 3 MB, and the next is sized by those records.

**Cost.** The records past that point were decoded in vain. They are still decoded before the piece is cut, so the
terminal holds them once for a moment.

**Test.** `AnswerSize.APieceOfAScanEndsWhereTheRoomDoes`.

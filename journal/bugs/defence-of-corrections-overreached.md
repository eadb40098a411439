# The defence of corrections filled the record, and froze values

**Found by** a model tester, within ten minutes of [that defence](file-undid-a-correction-outside-the-rules.md). No release had either fault.

**How it showed.**
- After a file had updated the open interest of 70,000 keys, the next roll undid the correction of a price. With 70,000 other keys streamed, it was refused.
- A correction set a flag, and the provider's files then agreed. When the flag truly went back, every roll kept the corrected value.

**Causes.** Every value of a file of updates was now noted, so one large file took all the places that loads may have. And a row that equals its record is not sent, so the feed never heard that the file had caught up.
The second was older for the fields of the valuation rules.

**Fix.** Values outside the rules bring new keys only while the feed remembers under 8,192. A row that has caught up is sent, which ends the correction. Beside a price that an occasional publisher wrote, it is noted, so that a later return is asked about.

**What was weighed.** The servers could be told that a file has a source, and note only those that have none. But a large file with no source would fill the record all the same.

**Left.** On a feed that remembers over 8,192 keys, a file can still undo a correction outside the rules, if the key is not among them.

**Tests.** `OneFact.ALargeUpdateOutsideTheRulesLeavesRoomForTheCorrectionOfAPrice`, `OneFact.AFileThatAgreesWithACorrectionEndsIt` and `OneFact.AFileThatHasAgreedWithAWriteByHandIsNoRepeatWhenItGoesBack`.

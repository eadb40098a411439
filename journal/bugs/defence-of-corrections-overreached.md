# The defence of corrections filled the record, and froze values

**Found by** a model tester, within ten minutes of [that defence](file-undid-a-correction-outside-the-rules.md). No release had either fault.

**How it showed.**
- After a file had updated the open interest of 70,000 keys, the next roll undid the correction of a price. With 70,000 other keys streamed, it was refused.
- A correction set a flag, and the provider's files then agreed. When the flag truly went back, every roll kept the corrected value.

**Causes.** Every value of a file of updates was now noted, so one large file took all the places that loads may have. And a row that equals its record is not sent, so the feed never heard that the file had caught up.
The second was older for the fields of the valuation rules.

**Fix.** Values outside the rules bring new keys only while the feed remembers under 8,192. The corrected values that a row has caught up with are sent, which ends the correction.

**A first cure went too far.** It sent the whole row, for any value that had been set outside the files. A second model tester showed four faults of that.
A roll that changed one row sent 120,000, and undid a write that came meanwhile. An export that was loaded back ended every correction. A limited publisher's roll was refused for rows that were not its own. And a value of a removed writer still froze.
So only corrections end in this way, only their own fields are sent, and exports, declared columns and others' keys are left out.
The defence of an occasional publisher's writes outside the rules is taken back, since it froze values and the cure for that did harm.

**What was weighed.** The servers could be told that a file has a source, and note only those that have none. But a large file with no source would fill the record all the same.

**Left.** On a feed that remembers over 8,192 keys, a file can still undo a correction outside the rules, if the key is not among them. One source's agreement ends a correction for all, so another's old file then replaces it.
A value of the rules that an occasional publisher wrote still freezes.

**Tests.** `OneFact.ALargeUpdateOutsideTheRulesLeavesRoomForTheCorrectionOfAPrice`, `OneFact.AFileThatAgreesWithACorrectionEndsIt` and `OneFact.ARowThatOnlyEndsACorrectionUndoesNoWriteThatCameAfterItsPlan`. `OneFact.AFileThatHasAgreedWithAWriteByHandIsNoRepeatWhenItGoesBack` is an expected failure.

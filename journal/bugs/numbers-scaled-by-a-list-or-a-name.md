# A list proved a decimal comma, and a column in millions filled a plain field

**Found by** a model tester. A text column `"1,2"` made `draft` read `10.125` as 10125. `cap (USD m)` filled `cap`.

**Cause.** Any column could prove the mark for all. A scale was known only as the whole remark.

**Fix.** Except between semicolons, a comma speaks for other columns only if some cell cannot be a list. A scale is known
beside a currency, and in more spellings.

**Cost.** A small file may need `--decimal-mark`. `Price (B)` is no longer `Price`, in holdings files too.

**Test.** `TwoReadings.OfAMarkAreNotSettledByAList` and `OfAScaledColumnFillNoField`.

**An unknown word.** `cap (miljoner)` still filled `cap`. The list is now turned round: brackets that a field of numbers lacks must hold a
currency, a date or words that are known to be harmless. Anything else is a unit, which `create` remembers and a load must know.
The cost is `--unit` for an unknown harmless word. Any three capitals still pass for a currency. Tests:
`TwoReadings.OfAnUnknownWordForAScaleFillNoField` and `OfAnUnknownWordInBracketsAreSettledByTheUnitOrTheFirstFile`.

**A time.** Between semicolons, `17.30` made `164.655` in another column a decimal. Unless the separator is a comma, a cell that could be
a time of day now proves the point for its own column alone. The cost is `--decimal-mark` for a small file whose only other decimals look
like times. Tests: `TwoReadings.OfAMarkAreNotSettledByATimeBetweenSemicolons` and `OfAMarkAreSettledByAPriceThatIsNoTimeOrByItsOwnColumn`.

# A list proved a decimal comma, and a column in millions filled a plain field

**Found by** a model tester. A text column `"1,2"` made `draft` read `10.125` as 10125. `cap (USD m)` filled `cap`.

**Cause.** Any column could prove the mark for all. A scale was known only as the whole remark.

**Fix.** Except between semicolons, a comma speaks for other columns only if some cell cannot be a list. A scale is known
beside a currency, and in more spellings.

**Cost.** A small file may need `--decimal-mark`. `Price (B)` is no longer `Price`, in holdings files too.

**Test.** `TwoReadings.OfAMarkAreNotSettledByAList` and `OfAScaledColumnFillNoField`.

**Still open.** The stem that European words for a million or a milliard share, as in `miljoner`, is now a scale, which `TwoReadings.OfMillionsInAnotherLanguageFillNoField` shows.
But a word of another stem, as in `cap (juta)`, fills `cap`, unless the comparison with the feed's numbers refuses it. Taking every unknown word in brackets
for a unit was tried and [undone](ordinary-files-refused-by-new-doubts.md). The strict expected failure is `TwoReadings.OfAnUnknownWordForAScaleFillNoField`.

**A time.** Between semicolons, `17.30` made `164.655` in another column a decimal. Unless the separator is a comma, a cell that could be
a time of day, other than one such as `0.20` or `4.25`, now proves the point for its own column alone. The cost is `--decimal-mark` for a small file whose only other decimals look
like times. Tests: `TwoReadings.OfAMarkAreNotSettledByATimeBetweenSemicolons` and `OfAMarkAreSettledByAPriceThatIsNoTimeOrByItsOwnColumn`.

# A list proved a decimal comma, and a column in millions filled a plain field

**Found by** a model tester. A text column `"1,2"` made `draft` read `10.125` as 10125. `cap (USD m)` filled `cap`.

**Cause.** Any column could prove the mark for all. A scale was known only as the whole remark.

**Fix.** Except between semicolons, a comma speaks for other columns only if some cell cannot be a list. A scale is known
beside a currency, and in more spellings. That is still a vocabulary: an unknown word for a scale is taken for decoration,
and only the comparison with the feed's numbers guards it.

**Cost.** A small file may need `--decimal-mark`. `Price (B)` is no longer `Price`, in holdings files too.

**Test.** `TwoReadings.OfAMarkAreNotSettledByAList` and `OfAScaledColumnFillNoField`.

**Still open.** `cap (miljoner)` fills `cap`. Between semicolons, a time `17.30` makes `164.655` in another column a decimal.
The strict expected failures are `TwoReadings.OfAnUnknownWordForAScaleFillNoField` and
`OfAMarkAreNotSettledByATimeBetweenSemicolons`.

# A count or a total that was not recognised on the first day was never checked

**Found by** a model tester, on real processes, in the first form of [the comparison with earlier files](../roll-doubts.md).

**How it showed.** Short files deleted keys below a count that took in blank lines, `1 200`, `TRL2025022400000040`, `Coverage: 90.0%`, a total
with a decimal comma, a rounded total, and the total of an ignored column.

**Cause.** Only plain whole numbers and exact sums of fields became facts.

**Fix.** Amounts are read with either decimal mark, and may differ from a sum by its values' rounding. Ignored columns are summed too. A count may take in
every line, have spaces or decimals, or end a long code.

**What stayed.** A number that neither counted the records nor was zero said nothing, so `Omitted: 1` could become `Omitted: 5`.
[That is mended](short-files-that-looked-usual.md).

**Tests.** `Surroundings.*`, `ColumnSums.AllowForTheRoundingOfTheirValues` and `test_the_total_of_an_ignored_column_is_checked`.

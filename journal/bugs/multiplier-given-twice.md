# An option's multiplier was applied twice

**Found by** a model tester, on real processes.

**How it showed.** Two questions about one option were each answered `times 100`. The total was a complete 102,000 for 3,000.

**Cause.** The factors of a row and of its values were multiplied.

**Fix.** Two factors are a conflict. A unit of the quantity is not counted as one.

**Cost.** A row that needs two factors must be given their product.

**Test.** `RowChoices.TwoFactorsConflict`.

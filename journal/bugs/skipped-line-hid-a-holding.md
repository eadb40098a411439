# A skipped line hid a later holding

**Found by** a model, which tried variants of confirmed files.

**How it showed.** After a closed position with no quantity was skipped, that symbol was also skipped when its quantity was `#REF!`, or when it had a value.
An account that one owner left out was left out of other portfolios. The totals were complete.

**Cause.** A spreadsheet's error counted as a blank, and any skipped line without a quantity was kept by its wording.

**Fix.** An error under a quantity or a value, and a listed symbol with a price and a value, are questions. A choice to skip an amount holds for its portfolio.

**Cost.** A subtotal that is skipped, and not called a total, is asked about again when the symbols change.

**Test.** `RowChoices.ASkippedLineHidesNoLaterHolding`.

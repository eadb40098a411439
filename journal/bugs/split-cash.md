# Cash that was split or cut was counted

**Found by** a model tester, on real processes.

**How it showed.** An unquoted `12,500.00`, and a download that ended at `$12`, each counted as 12 in a complete total.

**Cause.** Only securities had their widths checked.

**Fix.** Cash is not valued if its amount may go on in the next cell, or ends a short last row that has no line break. A
first try also doubted a quantity of 500 beside a price of 100, so cash that has both a quantity and a value is still judged
by those.

**Cost.** A whole amount under 1,000 just before another number of three digits must be written with decimals. None of the
688 ordinary files is affected.

**Test.** `Evidence.CashThatIsSplitOrCutIsNotCounted`.

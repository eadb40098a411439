# A statement of Interactive Brokers needed no total

**Found by** a model tester, on real processes.

**How it showed.** One that was cut after its first position, or lacked a row, gave a complete 2,000 for 20,000.

**Cause.** The shipped layout skipped its totals.

**Fix.** A total must follow the last position, and its figure is checked. The statement repeats each total in its base currency, so a total
just below one in another currency need only be at a plausible rate. At first that also excused a file with one total for each currency, so
the rows above must now all be in the first.

**Cost.** None on the ordinary files.

**Test.** `Evidence.AStatementNeedsItsTotal` and `EachCurrencysTotalIsChecked`.

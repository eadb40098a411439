# A statement of Interactive Brokers needed no total

**Found by** a model tester, on real processes.

**How it showed.** One that was cut after its first position, or lacked a row, gave a complete 2,000 for 20,000.

**Cause.** The shipped layout skipped its totals.

**Fix.** A total must follow the last position. Its figure is still not checked, which is open: the statement repeats totals
in the base currency with the same wording, and the check has no rates.

**Cost.** None on the ordinary files.

**Test.** `Evidence.AStatementNeedsItsTotal`, with a strict expected failure for the missing row.

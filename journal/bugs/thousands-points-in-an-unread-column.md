# A quantity of 1.500 was 1.5 beside a cost of 3.400.000

**Found by** a model tester, on real processes.

**How it showed.** The total was a complete 3,930 for 3,930,000.

**Cause.** An unread cell spoke against the decimal point only if it had a comma.

**Fix.** Several points do too, and the total is then unconfirmed.

**Cost.** None on the ordinary files.

**Test.** `Evidence.AStandardFileThatReadsTwoWaysIsNotComplete`.

# A filter counted rows that it was meant to leave out

**Found by** a model tester.

**How it showed.** `--only Held=x` counted cash that was marked `-`, cash under a word that no security had, and securities with an empty cell.

**Cause.** The filter listed only the values of securities. A dash never applied to cash, and a value that only cash had was never news.

**Fix.** The filter lists the values of cash too. A blank, a dash or a new value on cash is a question wherever its column skips anything.

**Cost.** Such cash is asked about again after a trade.

**Test.** `RowChoices.AFilterLetsNoOtherCashOrBlankRowIn`.

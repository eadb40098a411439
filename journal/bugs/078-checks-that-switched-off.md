# The check of a file's own figures switched itself off

A model tester had bonds counted a hundredfold, and a future at a fiftieth, beside figures that showed it. The check was skipped in a
file with two currencies, under a header that was not listed, for a value of zero, and for any distance between the file's price and
the feed's. Figures above the table were never read.

`cross_check.cpp` now compares every valued line. A second currency excuses only a factor near a rough rate of exchange. Numbers under
unknown headers, and values that cannot be read one way, must bear the feed's value out. A price 8 times off is a doubt. An amount above the
table must be a sum of the rows, a cash line or a known statistic. Our first version still passed a value of `4,900` that had two readings,
and a total over lines with no values.

The cost is a partial total for a file so old that a price has moved eightfold. See [the design](../holdings-doubts.md).

Tests: `Doubt.ASecondCurrencyExcusesOnlyARateOfExchange`, `FiguresUnderAnyHeaderMustBearTheValueOut`,
`FiguresAboveTheTableMustBeAccountedFor` and `ACheckThatCannotBeMadeHasNotPassed`.

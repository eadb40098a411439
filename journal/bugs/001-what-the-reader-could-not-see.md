# Wrong totals that the reader was known not to see

The journal of 0.3.0 listed five, which a model tester carried into the list of bugs. Their cause was that the reader asked about an
unknown column only between the rows of one symbol.

- A row that is the sum of two or more others of its symbol, with no lot to tell them apart, is now a doubt. It must come first or directly
  below them: our first rule also doubted 500, 1,000 and 1,500 far apart in a test's 2,000 lines.
- So is a column of two or three unknown codes, which may be sides, and a number under an unknown header, which may be a second quantity.
- So is a list of trades that closes more than it opens.
- So is a bond or an option, known by its class, name, symbol or cost, with no multiplier anywhere.
- So is a bond known only by its ISIN, its CUSIP, its description or a round nominal amount. We had wrongly listed that as beyond telling.

What remains cannot be told from a right file, and is shown in [the design](../holdings-doubts.md). The tests are in `doubt_test.cpp` and `tests/holdings`.

# A column or a word got the wrong meaning

A model tester had a ticket number under `Position` valued as a quantity (21 billion for 140), `Close Long` counted as a buy, puts
under a share's ISIN counted as shares, and a currency forward counted as cash. In each the reader took the part that it knew, and
dropped the rest.

`Position` now needs the row's value to bear it out if it stands before the symbol, counts the rows, looks like tickets or has a
`Volume` beside it. A side is parsed whole, into a trade, a position and an opening or a close, and parts that disagree are unknown.
An ISIN or a CUSIP no longer excuses a strike. A class that is not known to be plain needs a figure to bear it out, and keeps a currency's
code from being cash. Our first pattern for an ISIN also matched the option `AAA240621C10`, which an existing test caught.

The cost is a question for some right files, such as quantities of 1 and 2 under `Position`. See [the design](../holdings-doubts.md).

Tests: `Doubt.APositionMayBeARankOrATicket`, `ClosingTradesReduceAPosition` and `AContractIsNeitherItsShareNorCash`.

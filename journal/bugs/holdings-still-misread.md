# Holdings that are still misread or needlessly doubted

Open. Model testers found these, and no fix was tried for lack of time.

Wrong totals that are called complete: a negative cost beside a positive quantity, `Realized P/L` or `Order Type` alone, `Lot Size`, a unit of
`contracts`, a total under an unknown header, and what [the design](../holdings-doubts.md) admits of unknown words, weights, splits and
totals across currencies. `KnownFault.EverySignOfAnotherMeaningMakesATotalPartial` has a file for each.

Files that 0.3.0 valued rightly and that are now partial, with no test: a `Type` of Growth and Dividend, a price's `Closing Date`, NASDAQ and
NasdaqGS in two accounts, lots of 10, 10 and 20 with their own costs, a right total above a table with no values, a last empty cell that
is left out, and a purchase `Price` of a share that rose twelvefold. A column `Taxable` was an eighth, and is now known to be harmless.

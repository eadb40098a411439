# Holdings that were still misread or needlessly doubted

Model testers found eleven files with a wrong total that was called complete: a negative cost, `Realized P/L` or `Order Type` alone, `Lot Size`,
a unit of `contracts`, an unknown word in every row, an unknown title, weights of 10% in all, a split, and two totals that were not checked.
The cause was that one known word excused a whole header, and that words, titles, costs and weights needed no evidence at all.
[The design](../holdings-doubts.md#the-second-pass) has the fix, its cost and what is still assumed.

They also found seven files that 0.3.0 valued rightly and that had become partial. Each now has evidence that settles it.

| File | Evidence |
|---|---|
| A `Type` of Growth and Dividend | Beside one style, the other is a style too. |
| A price's `Closing Date` | All rows have the same, and none has an opening date. |
| NASDAQ and NasdaqGS | A tier adds at most two letters. |
| Lots of 10, 10 and 20 | The third's cost is not that of the other two. |
| A total above a table with no values | Quantities times prices give it, or else the feed does, to 2%. |
| A last empty cell that is left out | The row's line ends, so it was not cut. |
| A purchase `Price` of a share that rose twelvefold | Nothing says that it is the market's. |

Tests: `Doubt.EverySignOfAnotherMeaningMakesATotalPartial` and `Exports.*`.

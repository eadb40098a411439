# Cash, added rows and a halted share counted as nothing

**Found by** a model tester, on real processes. Each total was complete, and 0.5.0 has them all.

| How it showed | Cause | Fix |
|---|---|---|
| `Cash EUR,0,5000.00` under a converted value was 0. | Only a plain value stood in for a zero quantity. | Either does, with the usual check of its currency. |
| `Cash,1,5000` under `Shares,Price` was 1. | The price of cash was not looked at beside a quantity. | The line is not valued unless that price is par, a likely rate or the amount itself. |
| A line of cash that was pasted twice was added twice. | Only symbols were checked for repeats. | It is asked about as they are. |
| `KO,100` below a download's table of trades was left out. | Any row with a number belonged to a skipped table. | A row must reach past half of its columns, fill over two, and not be more like a holding, by its width or beside the table's earlier rows. |
| A line with a price of 55 counted as 0 while the feed's price was 0. | A ratio to zero was taken for no move. | The line is not valued. A watch judges it again at the first other price. |

**Cost.** A very sparse row of a skipped table is now asked about.

**Tests.** `CashAmounts.*`, `SkippedTables.*` and `ZeroPrice.IsHeldAgainstTheFilesFiguresUntilThereIsAnother`.

# Cash that was cut before its value counted as its price

**Found by** a model tester, on real processes.

**How it showed.** A download that ends at `Cash,,$1.00,$1.25,` lacks the value of 5,000, and got a complete 2,001 for 7,000. Release 0.5.0 called it partial. With only one figure before the cut, both are wrong.

**Cause.** Cash without a quantity or a value takes the only number in a column that is read, even its price (`only_number`). An unread figure no longer made that unclear. The check for a cut row looks only at an amount in the last cell, which here is empty.

**Fix.** A figure under the prices is the amount only if it is the line's only one, is not 1, and either follows a label directly or stands
in a table with no values. Any short last row of cash needs its line break.

**Cost.** Cash that is typed under the prices, beside an empty value, is not valued.

**Test.** `Evidence.ThePriceOfCashIsNotItsAmount`.

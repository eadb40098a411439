# Cash that is cut before its value counts as its price

**Found by** a model tester, on real processes.

**How it showed.** A download that ends at `Cash,,$1.00,$1.25,` lacks the value of 5,000, and got a complete 2,001 for 7,000. Release 0.5.0 called it partial. With only one figure before the cut, both are wrong.

**Cause.** Cash without a quantity or a value takes the only number in a column that is read, even its price (`only_number`). An unread figure no longer made that unclear. The check for a cut row looks only at an amount in the last cell, which here is empty.

**Fix.** A figure in the column of prices is the amount only if the line has no other, read or unread. A line that is cut just after its price still counts as that price, which is open and has no test.

**Cost.** Cash whose amount stands in the column of prices is not valued beside another number.

**Test.** `Evidence.ThePriceOfCashIsNotItsAmount`.

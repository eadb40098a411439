# Whole cash on a last line without a break was not valued

**Found by** a model tester, on real processes.

**How it showed.** A file of four columns that ends in `Cash USD,"1,500.00"`, with no line break, is partial at 2,000. Release 0.5.0 gave the right 3,500.

**Cause.** `doubt_of_cash_cells` calls every short last row without a line break cut, even if a closing quote shows that its amount is whole.

**Fix.** A closing quote shows that a label's amount is whole. Without one, `Cash,1500` has the very bytes of `Cash,15000` cut short, so it
stays a doubt, whose message now says to end the line.

**Cost.** None.

**Test.** `Evidence.QuotedCashNeedsNoLastLineBreak`.

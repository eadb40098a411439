# A cut, doubled or ambiguous holdings file gave a complete total

**Found by** a model tester, on real processes.

**How it showed.** An account number counted as cash: 200,001,001 for 1,000. A fund's look-through table was added to the fund. A quantity of 1200
that was cut to 12 passed, as did an unquoted `1,200`, `1.500` beside decimal commas, and a download without its total.

**Cause.** Cash took the only number of its row, even from an unread column. A header could repeat freely. A row's width was excused by a
price, or by a column that may be blank. Costs were no evidence of the decimal mark. Shipped layouts left totals optional, and one left names unread.

**Fix.** An unread column gives no amount. A repeated header and such a point are questions. A short last row with no line break is not
valued. Seven more layouts require their total. A title's pattern takes no row with a holding's figures, a holding below a skipped table is
news, and lots that no row sums up are a question.

**What failed on the way.** Doubting every short last row took the number from two ordinary files, whose last line break shows that the row is whole.

**Cost.** Such files ask once. A SPDR file needs a confirmation unless the feed's names bear out its own.

**Test.** `Evidence.AStandardFileThatReadsTwoWaysIsNotComplete` and `AShippedLayoutExcusesNothing`.

# Signs and descriptions in holdings went unread

A model tester found that a column `Sign` or `+/-` of `+` and `-` gave 4,000 for 0, and that `IBM 4.25% 15/05/2049` and `IBM Warrants` were valued
as shares. Each total was called complete.

The rule that what is not understood is a doubt was applied to words, and to the columns that the reader has no use for. It had three holes.

- A text counted as understood if all of its words were. A mark has no words, so `+` and the header `+/-` passed, and `-` was taken for an empty cell.
- A header that was understood excused whatever stood below it, and a name was only searched for a few dangerous words.
- Rows that are no holdings, such as notes, headings and totals, were skipped without being read.

We then went through every place where the reader passes something over. [The design](../holdings-doubts.md#the-third-pass) lists them, with the
fixes, their cost and what is still assumed. The tests are `WholeFiles.*`, on the files in `tests/holdings`.

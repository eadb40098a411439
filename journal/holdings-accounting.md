# Accounting for every row of a holdings file

## The problem

0.1.0 looked for rows that were holdings and skipped what looked like notes. Seven small files gave a wrong total marked
complete: a `Type` of `Cash` that meant the account, a `Side` column, a position followed by its lots, a second currency,
a spoilt first row taken for the header, cash with only a value, and an option whose name had enough spaces to pass for a note.

## Options

| Option | Why not, or why |
|---|---|
| A reader for each broker | Layouts change. Public samples of one broker alone have `Quantity` and `Qty (Quantity)`, and `Account Total` and `Positions Total`. |
| Refuse whatever is unknown | 0.1.0 did this for empty quantities, and so refused most exports, since most have a cash row. |
| Skip only what is certainly no holding, and show the rest | Chosen. A word that is not known costs a partial total, not a wrong one. |

Sums decide what labels cannot. `TOTAL` is a ticker too, so it is a total only if the rows add up to it. Value over quantity
and price gives the multiplier that the broker used, which catches a bond quoted in percent.

## Wrong guesses

- We assumed that a row with a price is never a total. An E*TRADE sample's `TOTAL` row has a price and a quantity.
- We skipped ledgers as activity. A thinkorswim statement then came out complete without its cash, which appears only as the
  ledger's last balance. That row now makes the total partial.
- We doubted any account whose `As Of` dates differed. An Ameriprise sample dates each row, so only one position under two dates is doubted.
- The reader's `Layout` shared its name with the records' `Layout`. Unit tests passed, and the whole program crashed on the first
  refusal, in the other class's destructor. The reader has its own namespace now.

A second round of 67 small files, written after the first tests passed, found about twenty more complete but wrong totals: sides and
currencies under unknown headers, rows for all accounts, dated snapshots, and names in small letters taken for remarks. So columns
are also judged by their cells, and a remark needs a full stop, twelve words or the words of a disclaimer.

Reading 99,500 rows of 15 columns took 1.4 s on a busy machine, against 0.4 s in 0.1.0.

## What it cannot see

Rows of one symbol that nothing tells apart are added up, even if the first is the sum of the others. A side written in words
that we do not know is missed if its header is unknown too, unless the file's values or totals give it away. A bond or an
option is valued by the feed's multiplier alone if the file has no values or multipliers.

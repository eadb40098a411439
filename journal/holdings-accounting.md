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

## Turning the rule round

0.2.0 accounted for every row, but still took a column that it did not know to be harmless. With AAA at 10, it called these
complete: 140 for a `BUY - MARKET` of 10 and a `SELL - MARKET` of 4, 40 for 4 available and 6 pledged, and 200 for 10 shares
on each of two days. We wrote about 120 small files with their right totals before changing the code, and 88 checks failed.
Of the 22 histories and stacked statements among them that must not be added up, 21 came out complete.

| Option | Why not, or why |
|---|---|
| More words for what is dangerous | Each round had added some, and the next file used others. |
| Doubt every symbol that repeats | It is the shortest, but lots and accounts are ordinary, and every such file would need an option. |
| Take the latest date of a snapshot | `01/02/2024` has two orders, and `Date,Symbol,Quantity,Price` is also how people list purchases. |
| List what is harmless, and ask about the rest | Chosen. Between the rows of one symbol, an unknown word now costs a question. |

A question needs an answer that the user can give. `--only`, `--ignore-columns` and a sum in `--quantity-column` are general
enough for every sign, and the tests take the option out of the message and check that it gives the right total.

- We expected the code to shrink. Four special cases went (dates, exchanges, and two tests for unlabelled lots), but the
  folder grew from 2,900 to 3,600 lines without tests: the harmless columns must be named, and the options are new.
- We first took a symbol with both signs for a history of trades. A fund's snapshots have that too when a long turns short, so it is asked about.
- We first told positions apart by name. A position's lots may leave the name out, and were then added to it.
- Finding second quantities by their cells missed a column that is empty in the first account's table. Headers decide.
- Cash may be 2% from its stated value, since a real fund's collateral is 1.5% from it.

Reading 99,000 rows of 10 columns took 3.0 s against 2.1 s in 0.2.0, in one run each on a busy machine.

## What it could not see

This was so in 0.3.0. [holdings-doubts](holdings-doubts.md) has what followed.

Rows of one symbol that nothing tells apart are added up, even if the first is the sum of the others. A sale in unknown
words under an unknown header is missed if no symbol repeats, and so is a second quantity under an unknown header beside a
plain `Quantity`, unless the file's values give them away. A list of trades that lacks early purchases is netted unless it
goes short. A bond or an option is valued by the feed's multiplier alone if the file has no values or multipliers.

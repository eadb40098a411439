# New rules for holdings spoiled cash, orders, names and notes

**Partly open.** A model tester compared the builds before and after [those rules](holdings-names-stakes-and-events.md) on model-written files.
Two rules gave new wrong totals that were called complete, and others made ordinary files partial. Two older wrong totals showed too.

| How it showed | Cause | Now |
|---|---|---|
| `USD,Option Premium,Cash,1000` was valued as the listed USD. `Brought Forward` was partial. | Any word for a contract made the line an instrument, with no doubt. | Narrowed. A name of only contracts and currencies is a doubt, and other cash is cash. |
| `Filled` of `0%`, `0/10` or `No` was complete, and 10 beside 10.00 was partial. A blank, and `Executed` of 0, had always passed. | Cells that were no number were dropped, and numbers were compared as text. | The cell must say that all was filled. An unknown word passes only beside a value. |
| `Crédit Agricole SA` and Chinese names were partial. | Bytes were compared. | Narrowed. We have no call that folds accents, so such names are not compared. |
| An owner's `Smith Holdings LLC` under `Name` was partial. | It was taken for each security's name. | Narrowed. A name beside several symbols is not compared. |
| `John Deere & Co` and `Compagnie de Saint-Gobain SA` were partial. | A word before the feed's name meant a receipt. | Undone. Such names are likelier than a receipt in a word that we do not know. |
| `Settled`, `Pledged` or `Imported` beside a value, and `Uncategorized` or `Not rated` in every line, were partial. | Any unknown participle was an event, and any `to` or `not` a denial. | Narrowed to seven words of parting, a participle with whither or how much, and phrases such as `to own`. |
| A long note with the word `note` in every line was partial. | A word of debt counted anywhere in a repeated note. | Undone. It counts as it does in any note that says what the line is. |
| `% Ownership` of 0.35 and `Shares/Par ($)` were partial. | The header's `%` was ignored, and its currency was taken for the shares' unit. | Both are complete. |
| `REFEX,Corporate Bond,25000` was valued as shares. | Five letters that end in X made a mutual fund. | Not for round thousands of corporate bonds. |
| `ADM,Admiral Group plc` passed for the feed's ADM. | `Admiral` made a fund. | Not as the first word. |

## Rules that stay, and their cost

- A company's name that shares no word with the feed's is a doubt. `Google Inc`, `TSMC Ltd`, and sectors under `Code,Description`, are partial without figures.
  We judge another exchange's ticker, as in `TSCO,Tesco PLC` or `BA,BAE Systems plc`, to be likelier, and nothing in the line tells the two apart.
  `WholeFiles.AFormerNameNeedsNoFigures` is an expected failure.
- `Ownership` or `Stake` from a tenth to under the whole is a doubt. We judge a shared holding to be likelier than a fifth of a listed company.

## What failed on the way

The first rule for fills doubted `Executed` of `20240105` or `Online`, and cash with a blank `Filled`. The first for cash doubted `USD Call`. All four are mended.

## What is left

Some of these were [fixed later](holdings-deductions-and-accents.md).

These are wrong and complete. Each is an expected failure in `WholeFiles.*`, with a row in the README.

| File | Why |
|---|---|
| `TSCO,Tesco PLC` without the feed's names | Only the feed's name tells. |
| `Recibo Apple Inc`, another company whose name has an accent, `Bequeathed in May` beside a value, `Forward with Beta Bank` as cash | The price of the narrowing above. They were wrong before those rules too. |
| `REFEX,Corporate Bond,250` | A mutual fund of corporate bonds has the same line. |
| A bond fund's own bond, within 25% of its share's price | So has the fund. |

The tests of the fixes are `WholeFiles.CashWhoseNameHasAWordForAContractIsCash`, `AnOrderCountsOnlyIfAllOfItIsFilled`,
`ANameWithAccentsAFirstNameOrAnOwnersNameNeedsNoFigures`, `AStateOrAStatisticBesideALineIsNoDoubt` and `ATickerOrAFirstWordLikeAFundsMakesNoFund`.

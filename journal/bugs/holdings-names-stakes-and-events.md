# Names, stakes and events in holdings were passed over

**Partly open.** Model testers found the first five kinds below. We found the rest with 106 new files, all model-written and model-labelled.
Each had a wrong total that was called complete.

| Wrong and complete | Cause | Now |
|---|---|---|
| `T,Apple Inc` under `Code`, `Recibo Apple Inc`, or another company with the same ticker | The file's name was never held against the feed's. | It is, unless the line's figures fit. Without the feed's names, at least half of the codes must be like their names. |
| `donated in May` beside a value, `disposed of` or `Want to own` in every line | A value excused any note, and so did repetition. Neither shows that a line is held. | A note that starts with an unknown participle, alone or with when or whither, is a doubt. A repeated note is one if it has a word that may reverse it. |
| `My Share` of 50% | The value is that of the whole holding. | A header that only says whose part it is needs the whole. |
| `BULL ALPHA X5` | Gearing was read only beside the ticker itself. | A factor counts if a later word, and not the first, starts as the ticker does. |
| `For information on your bonds see the second file.` | It had a notice's word. | A sentence that names one kind of your holdings and another document is no notice. |
| An order with `Filled` of 0 | Its value excused the second quantity. | It does not. |
| `Position ($)` | A header's currency was dropped. | It is a remark on the unit. |
| `USD Forward` in the class `Cash` | The class decided alone. | A contract's name outweighs it, unless it is collateral. |
| A screener's `Shares` beside `Market Cap` | That column was harmless. | A line that is worth its whole company is a doubt. |

Several of these rules were [narrowed or undone](holdings-rules-that-overreached.md) afterwards. The table and the counts are from before that.

## Counts

| Files | Feed | Before | After |
|---|---|---|---|
| 50 with a trap, wrong and complete | With names | 22 | 2 |
| | Without | 22 | 5 |
| 56 ordinary ones, partial | With names | 0 | 0 |
| | Without | 0 | 1 |

The files shaped the rules, so these do not say how a stranger's will fare. Most are now in `tests/holdings`, and the tests are `WholeFiles.*`.

With no figures, the names in two real index funds' files gave two tickers a doubt against Nasdaq's list: one company had been renamed, and the other ticker had passed to another company.
Two of 1,947 Indian shares had a doubt for their names on two exchanges. That is the cost, with a question for a harmless note that starts with an unknown participle.

## What failed on the way

- The first rules made 8 of 23 further ordinary files partial, such as `Buy and hold` in every line, and cash `At Call`. Seven are mended.
- A stake cannot be told by its figures: a margin rate and a franking rate are 50% too. So that rule rests on a few words in the header.
- Waiting for the feed's names would make every plain list partial until they air. So names are compared only when they are in hand, as they are in a
  single valuation without `--no-names`. A watch can be complete at first, and partial once they come.

## What is left

Some of these were [fixed later](holdings-deductions-and-accents.md).

| File | Has the shape of | Why no rule tells |
|---|---|---|
| `BBB,Fixed Income,250` in a feed with no names | `BND,Fixed Income,250` | The bytes are the same but for the ticker, and the feed has only a price. |
| `CCC,Recibo Gamma Inc,40` without the feed's names | `DIS,Walt Disney Co,40` | Only the issuer's true name tells. |
| The title `Creation Basket` or `Rebalancing Proposal`, the account `Spread betting` | `Anna Schmidt`, `College savings` | Owners choose these freely. It would take a dictionary, or a doubt for most files that have one. |
| An award with a value and a `Vest Date` to come | A lot that has vested | The date would tell, but the reader parses no dates and has no clock. We tried no fix. |

Each has a strict expected failure in `WholeFiles.*`, and the manual states the assumption. A note or a notice in other words than those above still passes.

# Notes, sentences and classes in holdings were passed over

**Partly open.** Model testers found bonds and preferred shares that were valued as their issuers' shares, and notes such as
`Assigned stock options` that changed nothing. We then wrote files against our own reader, and found many more. Each had a wrong total that was called complete.

## Causes and fixes

| Passed over | Now |
|---|---|
| A note or a category, unless it had a known bad word | Its words must be known to be harmless, or the row needs a value. A note on a purchase may have other words, and one that every line has sets none apart. |
| A sentence, unless it had a known bad word | It must have the topic of a usual notice. Values excuse it only if it does not speak of holdings or point at a line. |
| A footnote, or a comment between the lines | The same, and the topic must come first. |
| Two capitalised words as a title | They are read as a class. A participle is no name, and neither is a title beside `Current Holdings`. |
| A bond's CUSIP or ISIN beside a ticker, or a duration | It is a bond. |
| `ETF Option`, since a fund's word excused all others | The last word decides. |
| An ADR, an American ISIN or a price in `$` under a ticker in another currency | It needs a price near the feed's. |
| Rows that are numbered from 26 | An excerpt |
| A price up to 2.8 times off, as evidence for an unknown name or class, and 25% for another security | 25% and 5%. A preferred share under a short ticker needs 0.2%, at which the total is right either way. |
| The price and cost of a line under `Bonds` | They must fit the feed's. |
| Any word but three beside `Bond`, with round thousands | Only a bare class can be a fund's. |
| The feed's own name for a line that is only classed as bonds or preferred shares | It must be a fund's. It also clears the doubt for a fund that had no figures. |

The third pass rejected the feed's names because a total would change when they came. Now only these lines need one, and they are unvalued until it has aired, so no
complete total changes. In Nasdaq's list, with every symbol classed as `Bonds`, 4,363 of 4,608 common shares were in doubt where 1 had been. In a sample of the rest,
nearly all were closed-end funds and trusts. 10 of 2,258 exchange-traded funds were, where 1 had been.

## Counts

Each round has 30 ordinary files and 30 with a trap, all model-written and model-labelled, in a feed with no names. The traps were aimed at the code, and the files then shaped the
rules, so neither column says how a stranger's files will fare. A refusal that asks for a column counts as a needless partial.

| Files | Reader | Wrong and complete | Needlessly partial |
|---|---|---|---|
| Round 1 | Before | 28 | 12 |
| | After round 1 | 0 | 3 |
| Round 2 | Before | 21 | 9 |
| | After round 1 | 21 | 11 |
| | After round 2 | 3 | 1 |
| Round 3 | Before | 25 | 2 |
| | After round 2 | 20 | 8 |
| | After round 3 | 7 | 1 |
| The testers' 307 | Before | 9 | 16 |
| | After round 3 | 3 | 9 |
| | After round 3, if the feed has names | 1 | 6 |

Each round was aimed at what the last had left, and the earlier fixes did little for it. They also made more of its ordinary files partial, so expect both kinds from new files. Two of the testers' files are labelled doubtfully, by their own account or by a slip:
one that is wrong in every row above, and one that is partial. The files that hold are in `tests/holdings`.

## What failed on the way

- With only a list of harmless words, six ordinary files of round 2 were in doubt for everyday notes and footers. Topics and capitalised names brought them back, at the price of the second row below.
- `variants` adds a column `Remarks` with `checked` in every row, which made the total partial. That gave the rule for a note that every line has.
- We accepted a list of buys and sells that has today's prices, and it then netted a sale that had no purchase. It is refused again, with its option.

## What is left

| File | Has the bytes, or the shape, of |
|---|---|
| `IBM,Corporate Bonds,10` in a feed with no names | `LQD,Corporate Bonds,10`. Neither the file nor the feed has anything else. |
| `For information on your bonds see the second file.` | `For information on your rights see our terms.` |
| `donated in May` beside a right value | A note in any language beside a right value |
| The title `Creation Basket`, or the account `Spread betting` | `Anna Schmidt`, or `Kids` |
| `disposed of` or `Want to own` in every line | `agreed with custodian` in every line |
| `Futures Portfolio` above tickers | `Options Account` above shares |
| `Note: first batch`, or `My Share` of 50%, beside right values | A harmless note or statistic |
| `Recibo Gamma Inc`, or `BULL APPLE X5` under `AAPL` | `Walt Disney Co`, or a geared fund under its own ticker |

Only the first is beyond any reader. A person could tell the others apart by knowing the words, and a rule that doubted them would doubt most real exports.

The cost is a question for a note in unknown words in a file with no values, for an unusual sentence about holdings, and for an older file whose odd names or classes have moved over 25%.
The tests are `WholeFiles.*` and `test_the_feeds_names_tell_a_bond_from_a_fund_even_if_they_are_not_shown`.

[A later pass](holdings-names-stakes-and-events.md) mended several of these.

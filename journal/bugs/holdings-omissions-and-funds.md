# Omissions, receipts and filters went unread, and funds were taken for bonds

A model tester tried 83 new files after [the last mends](holdings-after-the-third-pass.md), and some of an earlier tester's 204 were still open.

| Wrong and complete | Cause | Now |
|---|---|---|
| `Some accounts are unavailable`, with a total that adds up | A total excused every note of omission, though it lacks the same holdings. | It excuses none. The first thing that the sentence names decides: holdings, or a figure such as a cost. |
| `CEDEAR APPLE INC.` | An unknown word before the legal form is the issuer's. | Receipts and tokens are known anywhere in a name, a fund's too. |
| `Leverage Shares 3x Long SPY ETP` under SPY | A fund's name needed no evidence. | It does if it is geared and has the row's ticker in mid-name. |
| A table below `Filters applied:` | Only a filter on the same line was read. | Each setting must let everything through, or be about sorting or display. |
| A short that a sentence names, beside another with a minus | The sentence had to name a long. | A number and any ticker that is not among the shorts will do. |
| 2,500 under `Bonds` | Only thousands were face values. | From 1,000 on, multiples of 500 are. |
| `PFD SER C` at 19 under a share at 20 | 25% was near enough. | A series under a ticker of up to three letters needs 2%. |

| Needlessly partial | Now |
|---|---|
| A fund classed as `Bond` or `Fixed Income`, at the feed's price | A price within 5% settles it, unless it is near 100, where most bonds are. |
| A few units under `Corporate Bonds` or `Treasuries` | A plural is a class. Under 1,000 units are a fund, unless the symbol is also listed as something else. |
| `20+ Year Treasury Bond`, `ISHARES TR PFD` | A span of maturities is a fund's, and so is a brand that issues nothing else. |
| `Quant Rating`, `Conviction`, `ISA`, `Wash Sale` | The words before a last word such as Rating say whose opinion it is. A few whole headers are known. `L` beside `S` is still a doubt. |
| 1,000 of an American share's ISIN | Its CUSIP shows that it is no bond. |

## What failed on the way

Taking the total's excuse away, with only a list of harmless words in its place, doubted 10 of 12 new ordinary probes, most of them footers, and
passed 6 of 10 tricky ones. Reading what a sentence is about got all 22 right, but they shaped the rule. Asking for an alias for every series of preferred
shares under a short ticker made an ordinary file in the tests partial.

## What was left

[A later pass](holdings-notes-and-classes.md) mended the preferred share, and the bonds and funds where the feed has names.
Each has the bytes of a file that means the other thing, and has an expected failure in `WholeFiles.*`.

- An unknown word before an issuer passes. We considered doubting a name that does not start as its ticker does, but Walt Disney, Eli Lilly and Coca-Cola do not.
- So do 250 under `Fixed Income`, and a preferred share within 2% of its issuer's share.
- With no name, price or value, `BND,10,Bond`, `PFF,10,Preferred Stock` and 1,000 under `Fixed Income` stay partial, as does a `Nominal` of 1,000 near a price of 100.
  With `IBM` for the ticker, or a bond for the share, the total would be wrong, and the file has no figure to bear either reading out.

The cost is a question for 1,500 or 2,500 units of a fund of bonds with no name, price or value, and for a standing footer that says that some class of holdings is left out.
The tests are `WholeFiles.*`.

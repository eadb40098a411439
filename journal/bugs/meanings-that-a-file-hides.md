# A file that hides its meaning still gives a wrong total or a wrong load

**Found by** model testers. These are open.

| How it shows | What was tried | Strict expected failure |
|---|---|---|
| At a desk that has confirmed all the ordinary holdings files, 28 misleading ones are wrong and complete. | There were 53. Questions now catch dates of vesting, bonds by their class, a name that ends in `SOLD`, two days of one holding, counts of positions or pages, stray lots and rows below the total. Each of the rest has a note in tests/holdings, and any other fails a test. Asking about any two rows that differ only in their dates stopped an ordinary share plan, so all of a symbol's rows must be alike. | `WholeFiles.NoTrickyOnePassesUnderTheLayoutOfAnOrdinaryOne` |
| A row's choice passes to another portfolio with the same symbols, and the same quantity in that row. | Nothing in such a file tells it from the next day's. | `RowChoices.PassToNoOtherPortfolioOfTheSameSymbols` |
| Another company under the feed's ticker passes if its price is within 25%. | Nothing. Every download would have to wait for the feed's names. | `Evidence.ANearPriceSettlesNoName` |
| An unknown title above the first header is an assumption, and no question. | Nothing. | `Evidence.ATitleAboveTheHeaderIsAskedAbout` |
| A load takes prices in another currency, a remark that fits the key's pattern, or columns of one name that have changed places. | Comparing with the feed now catches respelled keys and the feed's own numbers rounded. Nothing was tried for these. | `ResavedFiles.PricesInAnotherCurrencyAreRefused` |
| `draft` takes pence beside `GBP` for pounds. A mark for no value that it does not know, or that first comes in a later file, is a price. | Drafted rules list -1, unless another price is negative. | `Draft.TakesNoPenceForPounds` |
| If the first file has no negative price, or has -1, a later true price of exactly -1 gives way to the next price of the rules. | No file tells it from the mark. Without the rule, the far commoner mark enters totals. | `Draft.TakesMinusOneForThePriceOfASpreadThatWasPositive` |

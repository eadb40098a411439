# Loads and drafts took numbers that meant something else

**Found by** model testers. Each command had status 0.

**Cause.** Every cell was legal under its source, and only powers of ten were held against the feed.

| How it showed | What is refused now | Test |
|---|---|---|
| Prices in another currency, or by a factor such as 25 or -1 | Ten prices that more than double or halve together, and twenty that move by exactly one factor of over 3% | `ResavedFiles.PricesInAnotherCurrencyAreRefused` |
| Another day's prices, rounded | Twenty numbers with fewer than their column's `decimals`, which `draft` declares, and than the feed's | `DeclaredDecimals.RefuseAnotherDaysRoundedPricesButNoKeysThatAlwaysHadFewer` |
| A remark became a record. | A new key such as `TOTAL`, and a last row with two signs of a trailer | `ResavedFiles.ARemarkIsNoNewRecord` |
| Columns of one name changed places. | Their having each other's values, or the opposite order | `Twins.AreRefusedOnceTheyHaveChangedPlaces` |
| `BRK-B` became a second record beside `BRK.B`. | That, as other respellings are | `ResavedFiles.ARespelledKeyIsNoSecondRecord` |
| `draft` took pence beside `GBP` for pounds. | It proposes no rules if most are 50 or more, in a file that is all in `GBP` or names London. | `Draft.TakesNoPenceForPounds` |
| It took an unknown mark for a price. | Nor if a price lies far apart, and repeats or is all nines. | `Draft.AsksAboutAPriceThatLiesApartAndRepeatsOrIsAllNines` |

**What failed on the way.** A model tester had seven kinds of sound file refused: a last column of changes, a new or halted last key, numbered rows, calls' and puts' changes,
accrued interest, and yen pairs among rates with more decimals. Each check was narrowed.

**Cost.** A true file of these shapes, as on a day when nearly every share falls by its limit, needs `--trust-file`, or rules written by hand, as a list of gilts does. A source of 0.5.0 has no `decimals` until it is drafted again.

The check of factors refuses a crash that a test had guarded, in which every price falls to 0.3 of itself. That test had been loosened to pass, and the case is back as the expected failure
`Magnitudes.NorACrashInWhichEveryPriceFallsAlike`. Letting round factors pass would end it, but a rate of 0.9 or 1.1 is round too, and a wrong price is worse than a refusal.

**What is left.** Each of these is byte for byte an ordinary file that needs the opposite act.

| The file | Its ordinary twin | Test |
|---|---|---|
| Another day's prices in a currency within a factor of two | A day on which the market moved that far | `ResavedFiles.AnotherDaysPricesInANearCurrencyAreRefused`, an expected failure |
| Pence below 50 beside `GBP` | The same shares in pounds | `Draft.NorThoseOfPennyShares`, an expected failure |
| An unknown mark that comes once | One dear share | `Draft.TakesAnUnusualMarkThatComesOnceAsWritten` |
| Another day's sizes in each other's columns | Other sizes | `SourceReader.TakesRoundedNumbersAndColumnsOfOneNameAsWritten` |

Asking about every file that has `GBP` would end the second, and would leave most lists of several markets without rules. That was not built.

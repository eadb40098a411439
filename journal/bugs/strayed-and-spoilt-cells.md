# Loads and drafts took cells that had strayed or been spoilt

**Found by** model testers, and by [the comparison with 0.4.0](../instrument-files-in-two-releases.md). Each command had status 0.

**Cause.** Each cell was legal. The checks judged only the share of a column that changed, or one common factor, and excused the rest.

| How it showed | What is refused now | Test |
|---|---|---|
| A column of prices was sorted alone, or slipped by a row. | Moves that vary more than the prices do, or that land on a neighbour's price | `ResavedFiles.PricesThatHaveLeftTheirRowsAreRefused` |
| `GBp` became `GBP`, CUSIPs lost their zeros, and `#N/A` became a currency. | Any one such change of a text | `ResavedTexts.ReplaceNoneOfTheFeeds` |
| A heading such as `T,Most active,5,7` overwrote a record. | An unrelated name with no number near the feed's, in any row | `FilesEnd.NorDoesAHeadingThatReadsLikeAName` |
| A gilt of 2069 matured in 1969. | The years 69 to 99 under `%y`, until the format says `%19y` or `%20y` | `Draft.GuessesNoCenturyForALateYear` |
| `AVERAGE,1.5` became a record of a first file. | Such a last key, until `--footer-rows` is given | `Draft.TakesNoAverageForARecord` |
| Numbers were split at a comma in every row. | A first file whose rows are all wider than its header, and could all be split | `Draft.RefusesNumbersThatASeparatorSplitsInEveryRow` |
| `Showing 1 to 3 of 250 entries` was passed over. | That, as `Page 1 of 2` is | `Draft.RefusesAFirstFileThatSaysThatItIsShort` |
| Pence were pounds in a file that did not name London. | The rules of valuation, whatever else the file has | `Draft.TakesNoPenceForPounds` |
| -99 beside -98, or a lone 88888, was a price. | The same | `Draft.AsksAboutAPriceThatLiesApartAndRepeatsOrIsAllNines` |

A very dear share that is listed twice no longer counts as a mark, unless its price is round.

**What failed on the way.** A model tester found that one format's century was applied to the others, that `%19y` took 55 for 1955, and that a volume of 850312 was refused as a date.
A new rating on a day with no price also passed for a heading (`FilesEnd.NorIsANewRatingOnADayWithNoPrice`). A chain of options that had moved by a strike passed for a slip
(`ResavedFiles.AChainOfOptionsMayMoveByAStrike`). All five are mended, so a slip among prices that run in order is loaded.

**Cost.** Test data whose prices are drawn afresh each day needs `--trust-file`, as does a ticker that passes to another company overnight. A source with `%y` and dates of the last century
needs `%19y`. A list of several markets whose prices in `GBP` are mostly 50 or more needs its rules written by hand.

**What is left.** A remark under a new key that is no known label is byte for byte a new listing. Pence that are all low are pounds, and a mark that looks like a price is one.
Gilts have the prices of shares in pence, so neither gets rules. Each has an expected failure in the known issues.

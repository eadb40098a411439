# Aliases still took other companies, and new checks refused sound files

**Found by** model testers, on real processes. Most were found in a review of [earlier](later-holdings-under-earlier-choices.md) [fixes](draft-overlooked-its-currencies.md).

These gave a wrong and complete total.

| How it showed | Cause | Fix |
|---|---|---|
| An alias took any company if it was given again for a file without its symbol, was confirmed on a nameless row, or led to cash. | An alias with no known names settled every name, and cash had no check. | A layout with a column of names keeps the names of each alias, even if there are none. Cash under another name is left out. |
| A ticker passed to another company unnoticed behind a near match, or once another name had been confirmed for it. | Aliased lines were not compared with the feed, and a confirmed mismatch did not include the file's name. | They are compared, and it does. |
| `Cash 2026` and `Cash 2027` were added. | Only a full date made a line one of another day. | A year in its label does too. |
| A short with 10 and -4 in two columns was 6 short, though either figure alone counts as short. | The columns were netted before the minus. | The line is left out. |
| `draft` overlooked `NGN` beside `KES`, and `US Dollar` beside `Japanese Yen`. | It knew only common codes. | It knows rare codes and names, and heeds any mixed column whose header speaks of a currency. |

These refused a sound file.

| How it showed | Fix |
|---|---|
| `times 0.1` beside a multiplier of 0.01 was left out, with advice that would have made it ten times too large. | Only a factor that equals the multiplier is left out. A near one is told, and asked about once. |
| Cash at a rate in percent, or at that of a currency that no holding has, was left out. | A price below the quantity is asked about once for each power of two. |
| A closed position was left out while the feed's price was 0. | It counts as nothing. |
| A `Valuta` of dates kept `draft` from proposing rules. | A column of dates is no currency. |

**Cost.** An older layout asks once more about an aliased line whose name is unlike the feed's, and about lines that differ only in a year.

**What is left.** No fix was tried for these.

- Totals are compared without their signs, since statements write those of shorts and credits either way. See `Minus.OfATotalAloneIsAskedAbout`.
- No cash at a price of 100 cannot be told from an amount of 100 under the prices. See `CashAmounts.MayBeNothingAtAPriceOfAHundred`.
- A column of names stays steady though it changes daily, since it may be all that shows slipped keys. See `Draft.TakesNoDescriptionThatCountsDaysForSteady`.

**Tests.** `SavedAlias.*`, `Names.AreNotSettledByTheMismatchOfAnother`, `CashAmounts.*`, `Minus.NetsNoQuantitiesOfBothSigns`, `Factors.ThatDifferFromTheMultiplierAreAskedAboutOnce`,
`ZeroPrice.LeavesAClosedPositionAlone`, `Draft.OverlooksNoRareOrSpelledOutCurrencies` and `Draft.TakesNoValueDateForACurrency`.

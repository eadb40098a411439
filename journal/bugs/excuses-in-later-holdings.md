# A confirmation excused more than its owner had seen

**Found by** model testers, and among the tests' misleading files. Each total was wrong and complete.

**Cause.** A symbol, a freed column, a negating choice or a name's first word was taken as settled for every later file.

| How it showed | What is asked or left out now | Test |
|---|---|---|
| Coins or a bond passed under a ticker that had been confirmed as a fund. | A nameless row is excused only while its words and quantity stay. A question on what the feed's key is stays settled. | `Funds.AreAskedAboutAgainOnlyOnceTheirOwnRowChanges` |
| A column of values was freed for one odd row, and then hid others. | A row that does not fit such a column, if at least as many do | `WholeFiles.OnlyTheNamedTrickyOnesPassUnderTheLayoutOfAnOrdinaryOne` |
| Percentages that had been weights became the parts that are owned. | A column that no longer follows the values | The same |
| A preferred share passed at its issuer's price. | A near price excuses no warning in a name, except a bond fund's. | The same |
| American Airlines passed for American Express, and Merck KGaA for Merck & Co. | A later word that tells two names apart | `Names.ThatStartAlikeMayBeOfTwoSecurities` |
| A bond at 14 or at 310 was valued a hundredfold. | Round thousands under a bond's key, or a name with a bond's terms, at any price | `Bonds.AreAskedAboutAtAnyPriceAndByTheirTerms` |
| A cancelled sale was subtracted again, and a debt that had turned to credit stayed a debt. | An amount with another sign than those that the same choice negates, or had negated | `Signs.AReversedSaleIsNotSubtractedAgain`, `Signs.ADebtMayTurnToCredit` |
| `1.23E+06` counted for 1,234,567, and `?` in one of two columns for zero. | Both lines | `Quantities.OneThatASpreadsheetHasShortenedIsNotValued`, `Quantities.OneThatIsUnknownIsNoZero` |
| Two days' rows were pasted under one header. | One symbol with the same words at two prices | `Repeats.OneSymbolAtTwoPricesMayBeOfTwoDays` |

**What failed on the way.** With no excuse for a near price at all, a shipped layout asked about a bond fund. Comparing every word of the names raised 34 questions on the real S&P 500 file, half of them for the word REIT.
Freeing a column at first settled its odd row unasked, which overruled the check of that row's price (`FreeColumns.OverruleNoCheckOfAnotherColumn`).
A model tester then passed `1.23e+06`, `NaN`, and a reversal in a column that had been all zeros (`Signs.NorTheFirstAfterZeros`). Those are mended too.

**Cost.** Of 688 ordinary files, 683 still give their number at first try, and 50 are still complete. Those with an open question went from 465 to 467.
The real file of 490 shares, under Nasdaq's names of three years before, has 18 names that are asked about once, where it had 3. Layouts gain `signs`, which 0.5.0 cannot read.

**What is left.** Of the 15 misleading files that passed, 3 still do. Each is also an ordinary file under the choice that its owner made: a third lot that is the sum of two,
a type called Dividend, and halves that are the lines' weights too. So are a bare ticker of another market, and a bond with a share's key and name. A layout of 0.5.0 has no usual signs, so only a file with both signs is asked about.

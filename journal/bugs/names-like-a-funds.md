# A company's name passed for a fund's

Model testers found four wrong totals that were called complete.

**A bond under its issuer's ticker.** `VNO,Corporate Bond,25000,98.5` was valued as 25,000 shares, since the feed's name was `Vornado Realty Trust`.
[The last pass](holdings-notes-and-classes.md) caused it: a name with `Trust`, or a fund house's first word, cleared the doubt whatever the line said.
Now a name that is surely a fund's counts only if the line's price or value, where it has one, is within 25% of the feed's. A name that a company
could have needs a price within 5% of the feed's and not near 100, and a quantity that is not in round thousands.
The cost is a partial total for a fund with such a name and no value or fitting price, and for a fund whose price in a file with no values is over 25% off.
The test is `WholeFiles.ANameThatIsLikeAFundsNeedsTheLinesOwnPrice`.

**A notice.** `Please visit our website for your other holdings.` passed for its first words. A short sentence about "your other" holdings is no longer a notice,
unless they are at another firm. This is narrow, and other wordings still pass. The test is `WholeFiles.ANoticeThatPointsAtOtherHoldingsIsInDoubt`.

**One word of debt.** `BILL,Corporate Bond,25000,98.5` was still valued as shares if the feed's name had a word of debt, `Treasury` or `Fund`, and no legal form.
A model tester had 7 such files of 14. The same held for the file's own name if it started as a fund house's does, as `Franklin Resources`.
One such word now only makes a name like a fund's. A sure one is exchange-traded, has a mutual fund's ticker or a fund's brand, or says both that it is a fund and what debts it holds.
A name that ends in `Fund` is one too, unless round thousands are held. A listing that is itself a debt needs its terms, or a word such as `Notes` after its first.

We put that line under each of 31,760 names: those in the real lists, Nasdaq's again without their legal forms, and nine of our own.

| Complete, of | Before | After |
|---|---|---|
| 5,894 Indian shares, by the feed's name | 7 | 0 |
| The same and 1,009 in two index funds, by the file's name | 7 | 0 |
| 4,653 short names of common shares, by the feed's name | 182 | 92 |
| 2,258 exchange-traded funds, as 40 under `Fixed Income`, which is right | 2,223 | 2,217 |

91 of the 92 are named as funds or trusts that hold debts, and the other is a share that the list itself calls `Pfd 3`. A bond of such a fund still passes, if its price is within 25% of the fund's share's, or [5% since](holdings-deductions-and-accents.md) (`WholeFiles.ABondWithTheVeryLineOfAFundIsNotValuedAsShares`, an expected failure).
Asking every name with `Fund` to say what debts it holds doubted 155 more exchange-traded funds, so we kept the rule for the last word.
The cost is a question for `Invesco Preferred` with no figures in a feed with no names.
The tests are `WholeFiles.OneWordOfDebtOrOfFundsInACompanysNameMakesNoFund` and `AFundHousesOwnBondIsNotItsFund`.

**A code that is no symbol.** `T,Apple Inc,10` under `Code,Name,Quantity` was valued as T. [Names are now compared](holdings-names-stakes-and-events.md).

# A company's name passed for a fund's

**Partly open.** A model tester found three wrong totals that were called complete. Two are mended.

**A bond under its issuer's ticker.** `VNO,Corporate Bond,25000,98.5` was valued as 25,000 shares, since the feed's name was `Vornado Realty Trust`.
[The last pass](holdings-notes-and-classes.md) caused it: a name with `Trust`, or a fund house's first word, cleared the doubt whatever the line said.
Now a name that is surely a fund's counts only if the line's price or value, where it has one, is within 25% of the feed's. A name that a company
could have needs a price within 5% of the feed's and not near 100, and a quantity that is not in round thousands.
The cost is a partial total for a fund with such a name and no value or fitting price, and for a fund whose price in a file with no values is over 25% off.
The test is `WholeFiles.ANameThatIsLikeAFundsNeedsTheLinesOwnPrice`.

**A notice.** `Please visit our website for your other holdings.` passed for its first words. A short sentence about "your other" holdings is no longer a notice,
unless they are at another firm. This is narrow, and other wordings still pass. The test is `WholeFiles.ANoticeThatPointsAtOtherHoldingsIsInDoubt`.

**Open: a code that is no symbol.** `T,Apple Inc,10` under `Code,Name,Quantity` is valued as T. We tried no fix. Not reading `Code` as symbols would refuse
ordinary exports. The expected failure is `WholeFiles.ACodeThatIsNoSymbolIsNotValuedAsOne`.

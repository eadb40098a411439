# A short with no mark stayed short after it was bought long

**Found by** the project's own expected failure. 0.6.0 had asked after any trade.

**Cause.** The supplied sign held for as long as its row's quantity did.

**Fix.** The layout keeps the id of the file for which signs were supplied, and any other file asks again.

**Cost.** A portfolio with an unmarked short or debt is asked about it at every new file.

**Test.** `Portfolios.AShortWithNoMarkIsNotKeptForALongOfTheSameQuantity`.

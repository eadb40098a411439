# The archive valued holdings from after a split at the prices from before it

**Found by** three model testers. Holdings worth 40,000 got a complete total of 160,000.

**Cause.** The holdings' date was compared with the present, and only a split that the version already had could stop a line.

**Fix.** Holdings that are later than the version, or that name a split which it lacks, are not valued if the feed dates splits. A live terminal waits for a version that is as new as the holdings.

**Cost.** Today's dated holdings cannot be valued at last week's prices without an `--as-of` of that time.

**Test.** `Profits.NoHoldingsAreValuedAtPricesFromBeforeTheirSplit`.

# A column of bids that had slipped by a row was loaded

**Found by** a model tester, on real processes.

**How it showed.** A roll stored other keys' bids with status 0, in a feed whose rules named only `Last`. The same slip in `Last` was refused.

**Cause.** Fields that are named like a price were watched only in a feed without rules of valuation.

**Fix.** They are always checked for a slip or a shuffle. Beside rules they are still not checked for a common factor, since limits and strikes may be set by one.

**Test.** `SlippedBids.AreRefusedThoughTheRulesNameAnotherPrice`.

# One fact about a holding excused another

**Found by** a model tester, on real processes.

**How it showed.** A bond worth 9,850 gave a complete total of 985,000, beside a Price column or with an alias. Options that their file valued at 1,000
gave 10, and a 4-for-1 split passed. Prices in dollars and yen were added up.

**Cause.** One flag stood for every check, so a price near the feed's silenced the question about a multiplier. An alias in another currency
returned before the checks. A line that was alone in its currency supplied its own rate. Signs of currencies were not surveyed.

**Fix.** Only a value that was checked settles a multiplier. An aliased line is checked at a rough rate. A lone line's rate must be within a
factor of 1.5 of the rough one. The signs of prices and values state a currency.

**What failed on the way.** A column whose role its owner chose lost the currency in its header, so a lone value in yen failed. It now keeps it.

**Cost.** With the other fixes to holdings in 0.6.0, 384 of the 688 ordinary files have an open question, against 377, and 50 are complete
with no step, against 53. As before, 683 give their number at first try. A lone line in a rare currency needs `count`.

**Test.** `Evidence.APriceOrAnAliasSettlesNoMultiplier`, `AnAliasSettlesNoValue` and `AShippedLayoutExcusesNothing`.

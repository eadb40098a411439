# Values in an unnamed currency hid a multiplier

**Found by** a model tester.

**How it showed.** Under a confirmed `Value (base)`, lines that the file valued at a hundred times their quantity and price gave a complete total.

**Cause.** Any rate on which the lines agreed was believed, since the currency might have been the rupee.

**Fix.** The layout keeps the rough rate that was confirmed, and a file at another is a question. Lines in two currencies must agree on it.

**Cost.** A base that is far from a dollar asks once.

**Test.** `Evidence.AnUnnamedBaseHidesNoMultiplier`.

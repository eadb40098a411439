# Two lots of one symbol hid a split

**Found by** a model tester, on real processes.

**How it showed.** The only symbol in dollars had two lots from before a split, with values in euros. The total was a
complete 3,000 for 12,000.

**Cause.** The check on a rate of exchange counted rows as witnesses.

**Fix.** It counts keys.

**Cost.** None on the ordinary files.

**Test.** `Evidence.LotsOfOneSymbolSupplyNoRate`.

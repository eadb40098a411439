# A spread at -1.00 was valued at its close

**Found by** a model tester, on real processes.

**How it showed.** 1,000 lots gave a complete -400 for -1,000. Release 0.5.0 had it right.

**Cause.** An unreleased fix made `draft` list -1 as a mark for no value in every feed.

**What failed on the way.** Listing it only where no other price was negative still misread a spread that began above zero.

**Fix.** `draft` lists only what its file shows. A valuation leaves a line unvalued if its price is a usual mark that the rules have in neither `no_value` nor `true_prices`.
That also covers feeds that were drafted earlier, where a -1 that first came in a later file made 100 shares worth -100.

**Cost.** A true price of -1 gives a partial total until the rules list it. Terminals of 0.5.0 refuse rules with `true_prices`.

**Tests.** `Draft.LeavesMinusOneOpenWhereTheFileDoes` and `PricesThatMayStandForNone.AreNotValuedUnlessTheRulesSayWhatTheyAre`.

# A rule for securities shrank or dropped cash

**Found by** a model tester, on real processes.

**How it showed.** `times 0.01` on a market's prices in pence made 50 GBP of 5,000 in cash. `skip` on a dash, chosen for a
watch list, dropped a later line of cash. Both totals were complete. Release 0.5.0 had both right.

**Cause.** The change that made cash follow its side and its account applied every rule of a value to it.

**Fix.** Cash beside a value that multiplies, or beside a skipped zero or kind of figure, is a conflict. A dash counts as a
blank. Ignoring the factor would be wrong where it means thousands.

**Cost.** Such cash is not valued until the factor is chosen on the rows of the securities.

**Test.** `RowChoices.ARuleForSecuritiesNeitherShrinksNorDropsCash`.

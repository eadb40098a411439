# A spread at -1.00 was valued at its close

**Found by** a model tester, on real processes.

**How it showed.** 1,000 lots gave a complete -400 for -1,000. Release 0.5.0 had it right.

**Cause.** An unreleased fix made `draft` list -1 as a mark for no value in every feed.

**Fix.** It does so only if no other price of the file is negative, or the file has -1 itself.

**Cost.** None. [What is left](meanings-that-a-file-hides.md) is open.

**Test.** `Draft.TakesMinusOneForAPriceWhereOthersAreNegative`.

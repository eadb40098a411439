# Split cash was counted in some spellings

**Found by** a model tester, on real processes.

**How it showed.** Cash of `12,500€` without quotes counts as 12 in a complete total, though its row is wider than the header. `12,500-`, `1,25,000` and `1.200,50` are cut at their comma too. Release 0.5.0 does the same.

**Cause.** `may_be_one_number` knows only a group of three digits before a point, a space or the cell's end. The width of a row of cash is no doubt by itself.

**Fix.** The cells are joined again and given to the parser that reads every other figure. A quantity and a value that differ no longer excuse each other.

**Cost.** None on the ordinary files.

**Test.** `Evidence.SplitCashOfAnySpellingIsNotCounted`.

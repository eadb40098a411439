# A key without values was taken for a title

**Found by** a model tester, on real processes.

**How it showed.** `ABRpA,,` and `NIFTY BANK,,` were passed over. A load kept their old prices, and a roll deleted them.

**Cause.** A lone cell was judged only by the style of the rows above.

**Fix.** A load asks the feed whether the cell is a listed key. Any other cell that is spelled like a symbol and keeps
its separators is refused as a doubt.

**Cost.** A title in capitals that keeps its separators is refused too, unless it follows a blank row or has a word such
as BONDS.

**Test.** `Draft.TakesNoKeyWithoutValuesForATitle` and `test_a_listed_key_without_values_is_no_title`.

# The page froze on a long chain, and ranked pence above dollars

**Found by** a model tester, in Chromium. A chain of 1,568 options held the tab for over a minute. A gain of 10,100 pence sorted above one of 1,466 dollars. A search did not show a halt, a tape that does not exist gave no reason, and tall rows left under one in view.

**Cause.** Each changed cell asked for the selection, which lays the table out. Only values and weights were sorted within one total. The table's least height did not allow for its taller rows.

**Fix.** The selection is asked for once in each drawing. Costs, gains and changes are converted and grouped as values are. A search has the status, an empty tape says so, and the table keeps the height of four rows.

**Test.** `test_the_page_asks_for_the_selection_once_for_a_whole_chain`, `test_the_page_compares_gains_in_one_currency_and_shows_halts_and_whole_rows` and `test_the_page_shows_trades_a_correction_and_a_loss`.

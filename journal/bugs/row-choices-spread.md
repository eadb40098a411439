# A choice on one row changed other rows and other portfolios

**Found by** a model tester, on real processes.

**How it showed.** On the page, 5,000 USD and 2,000 EUR of cash became 7,000 EUR. A short in one portfolio turned another's +30,248 into −28,725.
Short cash was added, and Count on a short row was shown and ignored.

**Cause.** Choices were offered by row and stored by wording, or by a row with nothing to say whose it was. The first rule that applied to a row
silenced the rest.

**Fix.** A row's choice is stored with the fingerprint of its file's symbols and quantities. `suits_wording` alone decides what may be kept by wording, for
new choices and saved ones, so those of 0.5.0 ask again. Signs and skips apply to cash. A conflict leaves the row unvalued, and says why.

**What failed on the way.** Letting Count win over a side was rejected, since Count also answers other questions and would then turn a short into a long.
Leaving cash out of the fingerprint at first left out pairs such as `EUR/USD` too. `owed` passed on by its wording, which it now does only if that names a debt.

**Cost.** Choices on rows are asked again after each trade, with the last choice as the guess. Nothing else tells the next day's file
from another portfolio of the same symbols.

**Test.** `RowChoices.*`, and three tests in test_page_review.py.

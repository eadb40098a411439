# A bond with a face of 500 was valued a hundredfold

**Found by** a model tester, on real processes.

**How it showed.** In a feed without multipliers, the total was a complete 49,250 for 492.50.

**Cause.** Only whole hundreds from 1,000 up could be a face, and the feed's name was not read.

**Fix.** A CUSIP or ISIN with a bond's price and a coupon in either name is asked about at any quantity. Without such a name
it looks just like a share, which is open.

**Cost.** A new file with such keys waits for the feed's names.

**Test.** `Evidence.ABondOfAnyFaceIsAskedAbout`, with a strict expected failure for a bond without a name.

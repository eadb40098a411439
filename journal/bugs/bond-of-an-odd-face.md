# A bond with a face of 500 was valued a hundredfold

**Found by** a model tester, on real processes.

**How it showed.** In a feed without multipliers, the total was a complete 49,250 for 492.50.

**Cause.** Only whole hundreds from 1,000 up could be a face, and the feed's name was not read.

**Fix.** A CUSIP or ISIN with a bond's price is asked about if either name has a coupon or a year. If the feed has no name for it, so is any
quantity from 100 up. Under another key, a name with a coupon raises the question. Treating every key with two digits so was tried, and asked about
hundreds of shares. Letting a name with no coupon speak for a share was wrong too, since a bond may have just its issuer's: a round face or a price near par still asks.

**Cost.** In a feed with neither names nor multipliers, a share under its ISIN may be asked about once, unless the file gives its value.

**Test.** `Evidence.ABondOfAnyFaceIsAskedAbout`.

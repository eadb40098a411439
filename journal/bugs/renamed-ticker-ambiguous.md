# A change of ticker made a share's ISIN ambiguous

**Found by** two model testers. It took 62 of 2,669 shares after a roll between two real lists.

**Cause.** The dropped key counted as a listing.

**Fix.** Dropped keys give way if any listing remains, unless the symbol is that very key.

**Test.** `test_a_renamed_shares_isin_means_the_listing_that_is_not_dropped`.

# A load takes a file in which every price is tenfold

**Open.** A model found it among [the spoilt files that were tried](../roll-doubts.md#measured) on the check of a file's values.

**How it shows.** A file whose prices are all ten times the feed's is loaded with status 0. So is one with a factor of 0.1, 25 or -1.

**Cause.** The check looks for a change of unit, and takes only powers of ten from 100 up for one. No fix was tried.

**Test.** `test_a_file_whose_prices_are_all_tenfold_is_refused` is a strict expected failure.

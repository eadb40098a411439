# A load took a file in which every price was tenfold

**Found by** a model, among [the spoilt files that were tried](../roll-doubts.md#measured) on the check of a file's values.

**How it showed.** A file whose prices were all ten times the feed's was loaded with status 0. So was one with a factor of 0.1, 25 or -1.

**Cause.** The check looks for a change of unit, and took only powers of ten from 100 up for one.

**Fix.** A factor of 10 or 0.1 counts too. Options and splits do move some values that far, so it must hold, within a quarter, for 85% of a
column and at least ten values. A factor such as 25 or -1 is no power of ten, and is still loaded, as a change of currency is.

**Cost.** A file of ten or more records that all split ten for one needs `--trust-file`.

**Tests.** `test_a_file_whose_prices_are_all_tenfold_is_refused` and `test_a_few_prices_may_move_tenfold`.

# A large valuation's watch ended at a new field or rate

**Found by** a model tester, with 100,000 holdings in the default cache.

**How it showed.** `value --watch` exited with 1 at an unrelated `add-field`, and at its start with `--currency`.

**Cause.** A valuation opens new watches when the fields change or it needs a rate. It did so while the old two were open, and the terminal refused the newest.

**Fix.** It closes the old ones first. The cache keeps their records for a while, so the new ones need not wait for the air.
Closing only the names' watch was not enough: 14,000 holdings in a cache of 8 MB were still refused, where 17,000 now work.

**Cost.** A cache that runs short at that very moment may drop the records, which must then air again.

**Test.** `test_a_watch_that_nearly_fills_the_cache_outlasts_new_rates_and_fields`.

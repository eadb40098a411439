# A large valuation's watch ended at a new field or rate

**Found by** a model tester, with 100,000 holdings in the default cache.

**How it showed.** `value --watch` exited with 1 at an unrelated `add-field`, and at its start with `--currency`.

**Cause.** A valuation opens new watches when the fields change or it needs a rate. It did so while the old two were open, and the terminal refused the newest.

**Fix.** Each new watch opens before the old one closes. If the terminal refused it meanwhile, it is opened once more, now that the old one has gone.

**What failed on the way.** The first fix closed the old watches first. Beyond the cache, the terminal could drop their records before the new ones held them,
and a model tester saw a live valuation give no total for 10 to 13 s after an `add-field` or a new currency. Closing only the names' watch left 14,000 holdings in a cache of 8 MB refused.
The second learnt of a refusal by reading the watch, which [spoilt pinned valuations](pinned-valuation-spoilt-its-time.md).

**Cost.** Where the old and the new do not fit together, the cache may drop records, which must then air again.

**Tests.** `test_a_watch_that_nearly_fills_the_cache_outlasts_new_rates_and_fields` and `test_a_watch_beyond_the_cache_keeps_its_records_when_it_needs_a_new_rate`.

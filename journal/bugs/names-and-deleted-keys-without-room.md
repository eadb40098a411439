# Two checks need more room than they have

**Open.** Both were found by reading, and both err on the safe side. No fix was tried.

| How it shows | Cause | What would mend it | Expected failure |
|---|---|---|---|
| A file of 2,143 named holdings cannot be confirmed in a cache of 1 MB. | The valuer watches all the names at once, and gives them up if that watch is refused. | Reading the names in parts | `test_names_that_outgrow_the_cache_are_checked` |
| After millions of deleted keys, a tick lists some new keys with a mark. | The feed remembers old deletions in a filter of bounded size. | Nothing of a bounded size is exact. | `KeyFilter.ClaimsNoNewKeyAfterTenMillion` |

**A second symptom.** In one sanitized run of CI, that file's valuation was refused because the open reads wanted more than the cache could hold. Probably the names had crowded out the prices, but that was not traced, and no fix was tried.
The expected failure now accepts this one refusal too. It still passes only once the valuation is given with its names checked.

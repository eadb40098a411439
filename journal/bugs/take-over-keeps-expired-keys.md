# After a large turnover, `--take-over` keeps every expired key

**Open.** A model tester found it on real processes. No fix was tried. `test_a_take_over_after_most_keys_have_expired_deletes_them`
is a strict expected failure.

**How it shows.** 60 of 100 keys expire. The roll is refused, with the advice to give `--take-over` once. That exits with 0 and shows the expired keys as
kept, and no later roll deletes them. The feed had 160 records for a file of 100, in 2 of 2 runs. With 40 expired keys it was right.

**Cause.** `SeriesChoice::to_take_over` needs half of the file's keys or half of the series', while `for_roll` gives the advice for any overlap with the same columns.

The tester also saw that rolls keep, and report as kept, the keys that a plain `load` of additions listed with the series' own columns. That was not traced.

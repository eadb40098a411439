# A publisher could get keys deleted that it may not delete

**Found by** a model tester, on real processes.

**How it showed.** A publisher limited to some fields gave others' keys to a series, whose next roll deleted them. Load
commands in an open `MULTI` also outlived a loss of rights.

**Cause.** `OWN` was held only to prefixes, and only when it was parsed.

**Fix.** It passes over every key that the publisher may not delete. Load commands are checked again with the batch's
other commands.

**Cost.** Keys that such a publisher lists belong to no series.

**Test.** `test_the_ledger_takes_only_listed_keys_that_the_publisher_may_delete` and
`test_a_mark_in_an_open_batch_is_judged_by_the_new_rights`.

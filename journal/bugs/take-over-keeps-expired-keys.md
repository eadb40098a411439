# After a large turnover, `--take-over` kept every expired key

**Found by** a model tester, on real processes.

**How it showed.** 60 of 100 keys expired. The roll was refused, with the advice to give `--take-over` once. That exited with 0 and kept the
expired keys, and no later roll deleted them.

**Cause.** A take-over needed half of the file's keys or half of the series', while the advice came for any overlap with the same columns.

**Fix.** Both use one test, `SeriesChoice::is_doubtful`. `--max-delete-percent` still guards the deletes.

**What stays.** A file that shares no key with a series cannot be told from another source's. Such a source needs `--source`.

**Test.** `test_a_take_over_after_most_keys_have_expired_deletes_them`.

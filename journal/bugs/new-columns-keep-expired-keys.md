# Expired keys stay after an unnamed source changes its columns

**Found by** a model tester, on real processes.

**How it shows.** A file with other columns and every key starts a second series. The first never rolls again, and lists the keys for good.
A later `--take-over` frees only one of the two series, so the keys that expire on that day stay.

**Why it is open.** The file has the bytes of unnamed prices that roll beside a master file, which must delete none of the master's keys.
No fix has been tried. Refusing the first such roll until it has `--source` or `--take-over` would settle it, at a cost to those prices.

**Test.** `test_keys_expire_after_an_unnamed_source_has_changed_its_columns` is a strict expected failure.

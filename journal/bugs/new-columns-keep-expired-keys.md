# Expired keys stayed after an unnamed source changed its columns

**Found by** a model tester, on real processes.

**How it showed.** A file with other columns and every key starts a second series. The first never rolls again, and lists the keys for good.
A later `--take-over` frees only one of the two series, so the keys that expire on that day stay.

**Cause.** The file has the bytes of unnamed prices that roll beside a master file, which must delete none of the master's keys.

**Fix.** What tells them apart comes later: a master file rolls again. So the new series' first roll leaves the old one's entries
[unconfirmed](unnamed-loads-guessed.md), and the old one's next roll confirms them. Until then a roll that drops such a key is refused, and `--take-over` settles it.

**Cost.** Unnamed prices that drop a key before their master file has rolled once more are refused until it has.

**Tests.** `test_keys_expire_after_an_unnamed_source_has_changed_its_columns` and `test_a_take_over_settles_a_change_of_columns_afterwards`.

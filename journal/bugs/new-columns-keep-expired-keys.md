# Expired keys stay after an unnamed source changes its columns

**Found by** a model tester, on real processes.

**How it shows.** A file with other columns and every key starts a second series. The first never rolls again, and lists the keys for good.
A later `--take-over` frees only one of the two series, so the keys that expire on that day stay.

**Why it is open.** The file has the bytes of unnamed prices that roll beside a master file, which must delete none of the master's keys.
Refusing a roll that drops a key until the old series has rolled again was [tried and undone](unnamed-loads-guessed.md): its advice made such prices delete the master's keys.

**Tests.** `test_keys_expire_after_an_unnamed_source_has_changed_its_columns` and `test_a_take_over_settles_a_change_of_columns_afterwards` are strict expected failures.

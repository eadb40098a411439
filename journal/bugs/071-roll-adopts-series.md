# A roll adopted another source's series

**Found by** a model tester, on real processes.

**How it showed.** One shared key of 5,001 made a roll delete 199 funds. A file of closing prices deleted a master
file's untraded instruments.

**Cause.** A file continued the series with which it shared most keys, however few and whatever its columns, and took
every key that it had.

**Fix.** A series is known by its columns or its name, a key stays with whoever listed it, and a doubt is refused. See
[Whose keys a roll may delete](../roll-ownership.md).

**Cost.** A source that changes its columns needs `--take-over` once. The ledger takes 16 bytes a key, where it took 12.

**Test.** `test_files_with_other_columns_are_another_source_until_told_otherwise`,
`test_a_few_shared_keys_do_not_make_a_series_the_files_own` and `test_a_key_that_a_program_listed_stays_its_own`.

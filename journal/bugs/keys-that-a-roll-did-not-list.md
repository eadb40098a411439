# A roll did not list some of its file's keys, and another source deleted them

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A roll with `--prefix FO:` also had underlyings under `EQ:`. The other source of those deleted one that both listed. | The roll entered only the keys that it might delete. | It joins every key of its file that the publisher may delete. |
| While a roll went in parts, a load of other columns listed one of its new keys first, and later deleted it. | A batch gives its series only the keys that it lists itself. | After its last batch, a load that had new keys reads the ledger again, and joins those that others have listed. |

**Considered.** A `JOIN` in each batch would leave no moment between the two steps. It would also put every new key in the log twice, and lower the size of a load that goes in one batch.

**Cost.** A roll or a named load with new keys reads the ledger twice, which is 32 MB more at 2 million keys. At first a source that always gave `--prefix`
[never gave up](joined-keys-never-expired.md) its keys beyond it. A load that is stopped just after its last batch joins such keys only when it next runs.

**Tests.** `test_a_roll_lists_its_files_keys_beyond_its_prefix` and `test_a_roll_lists_a_new_key_that_another_source_listed_after_its_comparison`.

# A second bundle's old ledger claimed keys that RESP had listed again

**Found by** a model tester, on real processes.

**How it showed.** After an upgrade from 0.2.0, a roll through another server deleted ten such keys.

**Cause.** Every load imported its bundle's file, however long the feed had had a ledger.

**Fix.** A load imports it only into a feed without one. `--import-ledger` remains for the operator.

**Cost.** A source that was rolled through another bundle needs `--import-ledger` or `--take-over`.

**Test.** `test_a_second_bundles_ledger_claims_no_key_that_was_listed_again`.

# XADD listed and deleted past a publisher's rights

**Found by** a model tester. A publisher that might change only `bid`, and list nothing, began a tape and deleted another publisher's 500 entries.

**Cause.** The planner made an append's listings and removals with full rights.

**Fix.** `apply_rights` puts the publisher's fields into the append, as it puts the right to list into any command. The planner refuses an append that would begin a tape without
that right, or delete an entry with another field.

Refusing every `MAXLEN` to such a publisher would have broken one that keeps a short tape of its own. Never trimming would have let a shared tape grow for ever. So from the usual length on, one entry still goes for each that comes.

**Test.** `Tapes.APublisherWithSomeFieldsLetsOthersEntriesGoOnlyFromAFullTape`, `Tapes.APublisherThatMayNotListBeginsNone` and `test_an_append_stays_within_its_publishers_rights`.

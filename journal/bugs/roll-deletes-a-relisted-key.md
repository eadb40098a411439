# A roll in parts deletes a key that was listed again meanwhile

A model tester found this. While a roll went in parts, a program deleted an expired key and listed it again. The roll then deleted
the acknowledged record, with status 0.

The roll's `DEL` was unconditional and came last. Reading the code showed three more of the kind. A key that one version deleted and listed
again looked like an edit, and so stayed in its series. A roll claimed the keys that were new when it compared, even if a program had
listed one since. A take-over did the same with the keys that it meant to delete.

The broadcaster now follows the ledger command by command (`LedgerDraft`). Each batch of a load names its series with `KESTREL.LOAD FOR`.
The series gets the keys that the batch really lists, and a `DEL` passes over any key that is not in it. A take-over uses `MOVE`, which
names the series that a key must still have. Refusing the whole batch instead would have let one program stop the roll.

The cost: a program that replaces a file's record with `DEL` and `HSET` in one batch now owns it, so no roll deletes it. The roll reports it as kept.

Tests: `test_a_roll_in_parts_keeps_a_key_that_was_listed_again_meanwhile`, `test_a_roll_owns_just_the_keys_that_its_batches_list` and
`test_a_take_over_leaves_a_key_that_was_listed_again_after_its_comparison`.

# An interrupted take-over stranded its expired keys

A model tester found this. After Ctrl-C early in a `--take-over`, the same command kept all 500 expired keys, and so did later rolls.

The deletes had moved to the new series, and the rerun made a third. The new id is a hash of the file's columns and keys, so the rerun now
uses it again, and counts the keys in it as its own. This holds only for a rerun with the same keys.

Test: `test_a_take_over_that_was_cut_short_still_deletes`.

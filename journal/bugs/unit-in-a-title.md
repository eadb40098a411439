# Pence were stored as pounds under `Prices (GBp)`

**Found by** a model tester, on real processes.

**How it showed.** A roll stored 2150 for 21.50. Under `Prices in GBp` it was refused.

**Cause.** A unit was seen only after `in`, `unit` or `currency`, and only if it was on a list.

**Fix.** Every load [holds its numbers against the feed's](../roll-doubts.md), whatever the file calls them. A listed unit is also read
in brackets, which protects new keys.

**Cost.** A column that really moves a hundredfold as a whole needs `--trust-file` once.

**Tests.** `test_another_unit_is_seen_in_the_values_whatever_the_file_calls_it` and `test_values_that_each_move_in_their_own_way_are_loaded`.

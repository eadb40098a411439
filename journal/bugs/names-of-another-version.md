# A valuation showed names of another version, or none at a pinned time

A model tester changed a price and a name in one write, and a watch showed the new price with the old name for 5 s. After a restore it showed
names of the lost history. With `--at` it showed none. Names were a copy from a second watch, joined to any version.

Names now come in the same answer as the numbers. If that answer is not in hand, the numbers go without names. A pinned valuation reads its
numbers first, then both from the same snapshot. The cost is that a watch reads its records twice for each update.

Tests: `test_a_name_is_of_the_same_version_as_its_price` and `test_a_pinned_valuation_waits_for_names`.

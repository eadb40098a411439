# Rolls never deleted the keys that a plain load had added

**Found by** a model tester, on real processes.

**How it showed.** New listings came in a small file with the series' own columns. The next roll had them, and those after their expiry kept them.

**Cause.** The small file started a series of its own, and a key never left its series.

**Fix.** A bit of the id marks the keys that only plain loads have had. A roll with the same columns that has half of such a series takes
the keys that it has. If the additions outnumber the series, the roll is refused and `--take-over` joins both.

**On the way.** Giving additions to the one series with their columns at once would let its next roll delete a second source's records.

**Cost.** A second source with the same columns that never rolls, and half of whose keys come to be in the first one's file, loses those keys to
it. `--source` prevents that. An addition that no roll ever had is kept, and reported.

**Tests.** `test_a_roll_deletes_the_keys_that_a_plain_load_added_once_it_has_had_them`, and the two after it.

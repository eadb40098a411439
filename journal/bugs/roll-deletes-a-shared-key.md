# A roll deleted a key that another source still listed

**Found by** model testers, on real processes.

**How it showed.** A roll deleted, with status 0, a key that a third source listed, one of a source whose keys were mostly another's, and one that its new source had
listed with a plain `load`.

**Cause.** Seven bits of the key's id named [one more source](roll-deletes-a-moved-listing.md), and only some rolls set them.

**Fix and cost.** The ledger keeps [the set of series](../roll-memory.md) for each key. The tags, and the exception for files of values, are gone.

**What stays.** A plain load of a few known keys with no `--source` has the bytes of a correction, which must keep no key from expiring.
`test_a_key_stays_for_a_source_that_added_just_that_key_without_its_name` is a strict expected failure.

**Tests.** `tests/end_to_end/test_roll_sources.py`, `test_a_key_stays_for_a_source_whose_keys_are_mostly_anothers` and `KeyLedger.*`.

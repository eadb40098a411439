# A roll marked a tape's entries, and a purge deleted them

**Found by** a model tester. Ids were then given twice, and followers skipped trades in silence. A review had also shown that a second route could put a tape in a mixed channel, where searches took its trades for instruments.

**Cause.** What belonged to a tape was inferred from the channels' routes, and checked only where `HSET` and `DEL` are parsed. Loads go another way.

**Fix.** The prefix `tape:` alone decides. The planner, which every write passes, refuses all but appends there. The ledger takes no claim on such a key, loads do not see them, and searches pass over them by their keys.
A key under the prefix that is no entry can still be deleted, since a feed's first records may have had one.

**Test.** `Tapes.NothingButAnAppendChangesAKeyUnderTheirPrefix` and `test_no_roll_or_purge_touches_a_tape_and_no_search_finds_one_in_a_mixed_channel`.

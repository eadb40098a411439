# One flipped bit in a stopped member's database lost acknowledged writes

**Found by** a model tester, on three real servers.

**How it showed.** All lost power, and one bit of `state/head` was cleared on the last. That log seeded the next
generation, and about 100 of 200 acknowledged writes were gone. A bit in `state/lineage` kept the feed down.

**The cause.** etcd's database has no checksums. Only the entries up to the head were checked, and logs were ranked by
raft's index whatever their heads.

**The fix.** Each key of the state has a checksum. The entries must end at the head, and their epochs must fit. The
write-ahead log must hold no later step than the one that led to the state, which catches a lost tail and a wrong
`consistent_index`. The index that a log claims is at most that of its write-ahead log, and within a term the higher head
wins. A record's length in the write-ahead log, which etcd does not check, can no longer pass for a torn end. `recover`
follows a damaged log's entries by their own checksums, and does not believe its rank.

Checksums inside the values were considered. Keys of their own also show a value that has fallen back to an earlier
revision.

**The cost.** The log's format is 2, and an append writes one more key. Logs of format 1 are read with the other checks,
so their lineage and generation are taken on trust for the one start that upgrades them.

**The test.** `Damage.AStoppedMemberIsWholeOrKnownToBeDamagedWhicheverBitFlips` flips a bit of every byte in use in the
database and the write-ahead log.

**Found later,** when the test of every bit once met a database that lacked its last entry. A wrong length before the write-ahead log's first
record, or a wrong padding, made that log pass for an empty one. It now counts as damaged, which `Damage.AWriteAheadLogWhoseFirstLengthIsWrongIsNotTakenForAnEmptyOne` shows.

# A write that closed its connection at once was refused more often than it need be

**Found by** a model tester, on real processes. It came with [the rule for closed connections](../closed-connections.md).

| How it showed | Dropped before | After | Cause |
|---|---|---|---|
| Writes to keys that nobody else writes, across five planned handovers | 43 of 1,016 | 0 of 1,054 | A new broadcaster did not know which keys were written before it. |
| Beside a live writer of another field of the key, with 0, 20 and 100 ms from connecting to writing | 2, 14 and 20 of 20 | 0, 0 and 0 | Writes were compared by key. |

**Fix.** A note of a write has a mask of its fields. A key has up to eight notes, and then its two oldest become one. Each log entry carries the footprints of its writes:
a hash of the publisher and the key, and the mask. Every server keeps the recent ones with the time at which it applied them (`LoggedWrites`), and takes them into its epoch.
Whatever it has not seen or has forgotten still counts as a write to every key.

| Option, not built | Why not |
|---|---|
| Standbys note which records change. | A later write that changes nothing leaves no change, and would be undone. |
| Note only when the last write was applied. | On a feed that is in use, a write that was under way at the handover is still dropped. |
| Pass the notes on in the entry that hands over. | A broadcaster that dies writes none. |
| One mask for each key. | One write of the whole record would make the live writer a rival in every field. |

**Cost**, by calculation. The log takes 5 or 6 bytes more for a write to the first 13 fields, and up to 14 for others, for at most 512 writes of a publisher in a version.
Each server keeps about 65,000 footprints at most. The broadcaster's notes may take 190 MB, where they took 150. Entries without footprints are still read.

**What is left.** These are still refused though they may undo nothing. The manual has each.

- At a change of broadcaster: a write to a field that another connection of the publisher wrote in a version that was applied after its last round trip,
  and any write of a publisher that had over 512 in such a version.
- A `DEL` or `HDEL` conflicts with every field of its key.
- A closed connection's write that waits 300 ms for a broadcaster, as it may after a crash, is refused by its own server. That limit is older than the rule.

Up to 0.5.0 a connection's own writes counted against it too. The log now has each write's connection, at 9 or 10 bytes for each that writes in a version
(`ClosedConnection.SoDoesOneThatFollowsItsOwnWriteAcrossATakeover` and `ItsOwnWriteHidesNoRivalAcrossATakeover`).

**Tests.** `ClosedConnection.SoDoesOneThatMeetsATakeover`, `SoDoesOneBesideALiveWriterOfAnotherField` and the four after it, `RecentWrites.MissesNoFieldOfAKeyThatIsWrittenInManyWays`,
and `test_a_new_broadcaster_knows_which_fields_were_written_before_it`.

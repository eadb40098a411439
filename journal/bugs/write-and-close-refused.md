# A write that closes its connection at once is refused more often than it need be

**Open.** A model tester found it on real processes. It came with [the rule for closed connections](../closed-connections.md), which stays, since the old bug
undid acknowledged writes and this one touches none. No fix was tried.

| How it shows | Dropped | Before the rule | Cause |
|---|---|---|---|
| Writes to keys that nobody else writes, across five planned handovers | 45 of 1,184, and 36 of 1,060 | 0 of 1,140 | A new broadcaster does not know which keys were written before it. |
| 20 ms from connecting to writing, beside a live writer of another field of the key | 16 and 17 of 20 | 0, but 17 with 100 ms | Writes are compared by key. |

**What might work.** Standbys could note when each record last changed, as they apply the log. A note could also hold a mask of the fields that were written.

**Test.** `ClosedConnection.SoDoesOneThatMeetsATakeover` is a strict expected failure.

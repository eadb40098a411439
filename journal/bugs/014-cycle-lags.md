# The announced cycle is too short while the real one grows (open)

**Found by** the audit and the simulation. In a feed's first turn, while the cycle grows, and for a group that airs by record after all servers have
restarted, an item takes longer than was announced. Snapshots then end early. No answer is wrong.

**Cause.** The beacon announces how long the oldest item has waited so far, and an eighth more. The rest of that item's turn is yet to come.

**What was fixed.** [Large reports](098-cycle-too-short.md) no longer make it short for good.

**What was considered, and not built.**

| Option | Why not |
|---|---|
| Announce the plan, or the last whole turn | The plan was tried before, and was [up to twice too long](../announced-cycle.md). The last turn is too long whenever an overload has just ended. |
| Add the bytes that are still to air, at the link's full rate | Sizes are guesses until a page has aired, and a SIGHUP may raise the rate a moment later. The cycle would then have been too long, and P4 comes first. |
| Carry the bookmark's wait over to rows after a restart | Their order is in no bookmark, so the record that has waited longest may air at once and end its turn. |

**No announcement can cover a growing turn.** Take two feeds that are alike until now. In one the overload goes on, and in the other it ends, or the rate is raised.
They announce the same, and that may be at most a quarter above the shorter turn.

**What it costs a snapshot is bounded.** While a turn of length C gives way to one of length D, the oldest wait grows evenly from C to D within one new turn. A snapshot
may be 1.8 waits old, less the clock bound. So one that begins with the change outlives the new turn, and a step that waits for it. In a first turn, or after a restart of all,
the wait is the lineage's own age, and no snapshot is older than that. Only a snapshot that was already old when the cycle began to grow ends sooner than hindsight would allow.
`GrowingCycle.ASnapshotOutlivesTheRealTurnThatBeginsWithIt` checks this for pages.

**Test.** `FirstTurn.TheAnnouncedCycleCoversIt` is a strict expected failure. No test shows the case of rows.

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

**Test.** `FirstTurn.TheAnnouncedCycleCoversIt` is a strict expected failure. No test shows the case of rows.

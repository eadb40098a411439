# A closed connection's plain write still undoes a later one in three ways

**Open.** A model tester found these on real processes, after [the fix for held-up writes](051-write-after-close.md). No further fix was
tried, and they have no tests. Numbered batches are the way round all three.

| Trigger | Undone | Cause |
|---|---|---|
| A busy connection writes through a standby that is cut from the broadcaster for 0.7 s, and closes. | 6 of 6. After a silence, 0 of 6. | `RecentWrites` compares the times of acceptance only after a silence, and the rule for a lagging server starts at 1 s. |
| Held-up writes arrive in two segments, the second with the close, one retransmission later. | 4 of 4. In one go, 0 of 4. | `SilenceMeter` replaces the long silence with the short one. |
| With no fault, a write waits in the server behind a read when its connection closes. | 10 of 10. Without the read, 1 of 10. | A write gets its place and time when it is passed on, and not when it arrives. |

**What might work.** Stamp each write when it arrives, and compare those stamps whenever its connection has closed, silence or not.

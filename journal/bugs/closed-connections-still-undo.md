# A closed connection's plain write still undid a later one in five ways

**Found by** model testers, on real processes, after [the first fix](051-write-after-close.md).

| Trigger | Undone before | Now | Cause |
|---|---|---|---|
| A busy connection writes through a standby that is cut from the broadcaster for 0.7 s, and closes. | 6 of 6 | 0 of 6 | Times were compared only after a silence, and the rule for a lagging server starts at 1 s. |
| Held-up writes arrive in two segments, the second with the close. | 4 of 4 | 0 of 4 | The short silence replaced the long one. |
| A write waits in the server behind a read, or in its socket, when its connection closes. | 10 of 10, and 1 of 6 | 0 of 10, and 0 of 6 | It was dated when it was passed on. |
| Without credentials, a standby is killed while its writes wait at the broadcaster. | 4 of 12 | 0 of 4 | Nobody said that its connections had ended. |
| The network holds a write up for under 100 ms. | Always, in a unit test | Never | That counted as no silence. |

**Cause.** A connection counted as open unless something suggested otherwise, and each suggestion had a threshold.

**Fix, and its cost.** [A write now needs evidence that its connection was open](../closed-connections.md).

**Tests.** `ClosedConnection.*`, `OriginClock.*`, `DatedSocketTest.*` and `test_closed_connections.py`.

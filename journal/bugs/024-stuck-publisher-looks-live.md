# A stuck publisher that still pinged looked live

**Found by** the project's own notes.

**How it showed.** A publisher's source froze while its connection went on sending `PING`. Answers gave its old prices with
a fresh age, and did not name it as silent.

**Cause.** Every `PING` was a sign of life, so that a quiet market raised no alarm. But client libraries and pools send `PING` by themselves, to test
a connection. A stuck publisher and one with nothing to say sent the same bytes, so no rule at the server alone could tell them apart.

**Fix.** The two now send different bytes. Only a write or `PING ALIVE` counts, and no library sends that unasked.

| Other rule | Why not |
|---|---|
| Only writes count. | A quiet publisher could not show that it is alive. |
| A command of its own | 0.3.0 would refuse it, so publishers and servers would have to change at one moment. It takes `PING ALIVE` already. |
| A `PING` counts only on a connection that has written. | A stuck publisher's has. A healthy one that has reconnected in a quiet hour has not. |
| Learn how often it writes. | The close of a market looks like a freeze. |
| A second deadline, for writes alone | It works only where the operator knows the longest quiet spell. |

**Cost.** A publisher that follows 0.3.0's manual must change one command, as the changelog says. Until it does, it is named as silent in quiet spells, which errs
on the safe side. A program that sends `PING ALIVE` from a timer, without looking at its source, still looks live.

**Tests.** `test_a_stuck_publisher_that_still_pings_is_named` and `Access.APingOrAWriteIsASignOfLifeFromWhenItArrived`.

# Checks that had grown lenient

Each time the air changed, some check was eased to keep up with it, and nobody else read the change. This entry records how each was
made strict again. Where we could, the new check does not know the erasure codes, because those change oftenest.

## What a terminal could have had

| Check | It had accepted | Options | Chosen |
|---|---|---|---|
| The bench's revalidation after a gap | Any one packet of a run of rows, even a sum | Run the product's solver for each terminal, which costs as much as the terminals did and shares their faults. Or count. | A frame needs each of its rows with their manifest, or a later sum for each that was lost. |
| Blocks that a tiny cache gave up | The terminal's word | No excuse at all fails 63 of 10,004 seeds ([simulation](simulation.md)). A second receiver that is shrunk to nothing would share a fault in shrinking. | It has had every block whose packets came with no other's between them. A second copy ends a silence once. |
| Pages that a terminal solved | Only those that a receiver with boundless memory solved too | We took that receiver for an upper bound. It is none: it wrongly accused a few seeds in 10,000. Counting every page that aired would pass a terminal that had lost it. | The terminal shows the frame, and it counts if those bytes really aired. |

## The cycle of a group that airs by record

A report that rewrites a record is an airing too, and the bench's tap cannot see into reports. So such a group's turn had counted as
endless, and on `sealed` no beacon was judged. Decoding every report in the link would have cost processor time where the bench has
least. But rows air oldest first, so when any record comes round again, every other has aired since. That bounds the turn from above.
A sender that kept no such order would be judged too strictly, and never too leniently.

The first form of this accused honest senders, in three ways. A takeover or a replay airs some rows again at once, so both now void
the evidence. A group that had yet to air had no turn, and neither had a page that closed before its own, so the simulation now
tells the meter of both. A paused sender's last beacon came 14 s late, and is now judged by the cycle of its own time. The faults
that were left were the sender's ([announced-cycle](announced-cycle.md)).

## A market large enough for inexact filters

A deleted key was once served as listed, and no seed could meet that: it takes two pages whose numbers differ by a multiple of 128.
The key must also move to one of them and leave it, in a report that spans neither, before its old page airs again. With that fix taken out:

| Seeds | Wrong answers | Processor time a seed |
|---|---|---|
| 30,000 to 70,000 records, series that come and go, 100 reads of expired keys a second | 2 of about 80 | 11 to 17 s |
| 60,000 to 120,000 records, and other keys beside the expired one | 1 of 40 | 17 s |
| **The same with 1,000 reads a second** | **4 of 40**, which all pass with the fix | 26 s |

We first guessed that stale pages were the limit, and withheld them from a terminal: none of 36 runs failed. A seed has only about 40 pairs
of pages that could fail, and each does once in 128 times. A second key in the read draws that lot again each time. One seed in 25 now has such a market.

## Pins that keep aborting

Over 1% of the seeds finished their pins only under a light load, so no long run could pass. Of 29 such seeds, 24 had reports of 1.2
to 12 times `history_share`. The value that the pin wants is then neither on air nor in the cache, and the trader asked for new keys
after each abort, so no try helped the next. Those seeds no longer count towards the 1%, and the exemption rests on the tap's count of
bytes and not on what the server says. In return, a snapshot that is tried again with the same steps must finish under the full load in every seed.

## The audit

| Check | Fault | Now |
|---|---|---|
| Silent publishers | The start of any lineage excused a silence, and so did any refused write for 15 s. In `five` that left no case, so the forgery passed. | Only a lone server's restart does, or a write that got no reply. Every run ends with a silence. |
| 80% of the load | It was dropped for `burst`, which the audit's clients cannot send in full. | It holds for what they did send. |

Running `five` again also showed that `kestrel replace` reported success whether or not the log had confirmed a removal.

# Sequencing and acknowledgement

## The problem

Any server takes a publisher's connection, but one server orders the batches. `TRYAGAIN` must mean that a batch
certainly did not commit. An acknowledgement must mean that it is committed and was heard on the air. The hard case
is a batch that has been forwarded when the broadcaster dies: the server that took it, its origin, has no reply and
cannot tell whether it committed.

## Options

| Design | At a takeover | Verdict |
|---|---|---|
| Forward with a call, and take the receipt from its reply | Every batch in flight has an unknown outcome, so every publisher's connection closes, on every server. Stock clients then resend plain writes, which apply twice. | Not built. |
| Every origin writes its own batches to the log | No forwarding, but admission would come after the commit, and P1 needs it before. | Not built. |
| Offer a batch to one epoch, and write its outcome in the log | The origin applies every entry anyway. Once it applies one of a later epoch, a batch with no outcome can never commit, and is offered again in order. | Chosen. |

Refusals go through the log too, so there is one way back and no reply to lose. That costs about 12 bytes of log
for each batch, and none of air. A forwarding call can be repeated freely, since the broadcaster skips tickets that it
has seen. In a full-size run with 16 kills, pauses and cuts of the broadcaster, none of 27,370 batches was refused or
left with an unknown outcome.

## Who says that it was heard

"Heard up to version V" is true whoever says it, so every server merges it from its own monitor, from the others'
heartbeats and from the log. A standby that took the batch usually hears the report itself and needs no message at all.

It must mean every report up to V, because a terminal cannot use a report after a hole. So one report that nobody
heard would block acknowledgements for ever, once it was too old to replay. The first idea was to let the number
skip after 9 s, and rely on the batch's own deadline passing first. That is a timing argument, and feed time jumps at
a cluster restart. The pair (heard, given up) needs no such argument: a batch at or below the second is never
acknowledged.

That was still wrong, and five fault runs showed it. After an outage of more than 9 s the publisher resent the batch,
and the repeat was acknowledged with its first receipt as soon as the repeat's own version was heard. The first
version had been given up, so the value reached terminals only with its page. Age was the wrong test for giving up:
publishing stops 1.2 s into an outage, so almost all unheard reports are empty and cheap to keep. They are now kept by
amount, for six minutes or more. A checkpoint waits until its version is heard, so that a restart can replay them too.
For what is given up all the same, a repeat stays unacknowledged for 160 s.

Reading the code found one more hole. What was heard was not tagged with its lineage, so a server that started from an
old checkpoint could have carried a high number into a restored feed and acknowledged too soon. It is tagged now.

## Fitting the air

Only coding the changes tells their size. The sequencer estimates from a learned ratio, codes once, and shrinks and
codes again only if the estimate was wrong. The first batch in line is always coded, whatever the estimate, so one
that can never fit is rejected at once.

Fairness is by queues, one for each publisher, served in order of bytes got through. Fixed finishing tags, as in
packet schedulers, were dropped on paper: refused batches would still have pushed their queue's tags forward, so the
heavier of two floods would starve.

## A batch of 100,000 records

Planning one takes longer than the takeover timeout. A heartbeat over the peer port would have been wrong, since a
broadcaster cut from the log could still send it. Instead heavy work is planned against a snapshot on another thread,
while empty versions go on committing. They change nothing, so the plan stays good. Standbys count silence from the
end of their own applying, since the broadcaster has the same work to do.

## Speed

Plan, commit and apply follow one another, so their sum bounds the rate. `busy_seconds_total` shows each.

All of these are three servers and 2 million records on one 32-core machine, with writes sent through a standby. Other
work shared it throughout, so they show where the time goes and not what a quiet machine does.

| Load | Step | Updates a second | Load average |
|---|---|---|---|
| One `HSET` a batch, 40,000 in flight | First version (`6853913`) | 115,000, and 76,000 straight to the broadcaster | 30 to 35 |
| | Receipts settled on their own thread (`aa48a6b`) | 168,000, and 100,000 | 38 |
| | Flat planner, servers at raised priority | 182,000, and 168,000 | 400 |
| `sustained`, 200,000 a second offered | Plain report coding | 61,000: the air was full | 18 |
| | Real report coding, three runs | 131,000 to 140,000 | 73 to 86 |
| | Flat planner | 121,000 | 67 |
| | The same at raised priority | 131,000, with a takeover | 700 |
| | The same at raised priority | All 200,000, for 20 s | 195 |

In the last row the committing thread had no time to spare. Planning and coding took about 60% of it, applying 27% and
etcd 13%. The guess beforehand had been that etcd would be the limit. Huge pages and jemalloc were each tried, but the
machine's load swung too much to tell anything, so neither is used. [growth.md](growth.md) has what came next.

At 20,000 updates a second the median acknowledgement took 46 and 47 ms in two runs. Their p99 was 2.2 and 1.1 s, at a load
average near 600. The second run's logs were kept, and show etcd taking 0.25 to 0.7 s over four commits.

A batch that changes three fields of 100,000 records was acknowledged in 1.0 to 1.2 s, client's time included, with no
takeover. The largest server peaked at 1.1 GB. After the `sustained` load a killed server was serving again in 6.3 s, one with
an empty disk in 7.6 s, and all three in 7.2 s.

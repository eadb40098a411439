# Only the log creates a run

## The problem

Up to 0.4.0 a publisher chose a name for its numbered batches, and the feed took any name that it did not know for a new one. A model tester, and a
model's study of the promises, showed five faults of that. None needs a machine to fail.

| Fault | What happened |
|---|---|
| A publisher starts again under its old name, with the same first batches | They were acknowledged and not applied. They have the very bytes of retries. |
| The table forgets a name | The retry of its batch 1 applied again, and undid a later write. That took 16,384 newer names, or 1.1 to 2.9 s. |
| A publisher is renamed | The same, since receipts were kept under its name. |
| Numbers could start at 0 or 1 | A 0 that came late needed 200 lines of its own, and was still refused in some orders, or left an empty record. |
| A new name for each batch | Each eviction walked the table twice. At 10,000 a second, the feed stopped for 25.6 s. |

## The options

| Option | Verdict |
|---|---|
| Digests of the commands, as in 0.4.0 | They catch other commands under a used number, and stay. They cannot catch the same commands. |
| Tell publishers to draw a random name | 0.4.0's manual did. It does nothing for eviction, since a forgotten name still looks new. |
| Keep self-chosen names behind a right | The losses would stay for whoever has the right, and the upgrade would have to grant it to all. |
| **The log issues the ids, and an unknown id is an error** | Built. Forgetting is now always safe, so the table's limits are no longer part of any promise. It costs one round trip at each start, and breaks every program that chose a name. |

**The id** is the origin and the ticket of the `KESTREL.OPEN`. The study proposed lineage, version and position. But two starts from copies of one disk can get one lineage's
number, and would then issue one id to two publishers. The origin is drawn at random by each server process, and a ticket commits at most once, so this needs no clock and no new state.
A lost reply only wastes an id. A run is kept under its publisher's id, so a rename keeps it, and another publisher cannot use it. A restore empties the table.

**`KESTREL.OPEN` is refused inside `MULTI`.** No batch could use the id before the reply, and a resent transaction would have to decide which run it had opened.

## Names that are already stored

They go on upwards, so that a publisher can run on through the upgrade. A repeat of 0 or 1 gets `NORUN`, since it may be a restart. That alone was not enough: a restarted
publisher pipelines 1, 2 and 3, and 2 and 3 would get their old receipts. So a connection marks the batches that count on from its 0 or 1, and those get `NORUN` too if they are repeats.
That still left a publisher that ignores the error of batch 1, and sends its old batch 2 on a new connection. So the refusal also ends the name: its outcome takes the name out of the table.
We first held back from that, since one stray start then stops a publisher that is running soundly under the name. But that one gets `NORUN` and opens a run, which costs only time.
The marks stay, for the batches in the refusal's own version and behind a batch 1 that was refused for now. What is left is a restart that sends batch 2 on another connection before batch 1
has had a lasting answer. It has the bytes of a retry, and nothing has shown a restart.

Each server replays the old release's entries on its own checkpoint, so the order of eviction for stored names is as it was. It can differ only where two publishers hold exactly
as much, or a late 0 or a reused publisher's name lies in the replayed entries. That is harmless, since a run that one table lacks comes back with its next committed batch, with all its earlier numbers used.

## Eviction without a walk

Each publisher has its runs ordered by last use and by oldest receipt, and the publishers are ranked by runs and by bytes. Every step is logarithmic. The study's trial evicted a thirty-second at once,
which cut the stop to 0.3 s, but still walked.

The publisher with the most runs gives way. Within it there are three kinds, with no batch, one, or more, and the largest kind loses its idlest. Plain least-recently-used would let a flood push out
its own publisher's live run, and on a feed without credentials everybody is one publisher. Dropping unused runs first fails the other way: once old runs fill the table, each new run would be
pushed out by the next. An opening weighs 512 bytes, so one version opens at most 1,024 runs, and publishers share that fairly.

Three servers, a terminal and the clients shared three cores of a busy machine. Each figure is from one run of 12 s, while another connection wrote without a pause.

| Load | Build | The other's longest wait | Terminal stale |
|---|---|---|---|
| A new self-chosen name for each batch, 10,000 a second | 0.4.0 | 25.6 s | 518 of 601 looks |
| The same, now all refused | With runs | 0.1 s | 0 of 610 |
| A new run for each batch, 10,000 a second, all 120,000 acknowledged | With runs | 0.1 s | 0 of 609 |
| Only openings, as fast as they go: 699,000 | With runs | 0.05 s | 0 of 612 |
| A new connection for each write: 67,400 | With runs | 0.08 s | 0 of 283 |

## The other tables that publishers can fill

| Table | Before | Now |
|---|---|---|
| Names that a connection had numbered from 0 | Up to 16,384, searched for each batch 0 or 1 | Deleted, with the late zeros |
| Connections that have ended, at the broadcaster | Walked at every version | They expire from a queue. |
| Held batches, when a connection's outcome is unknown | Up to 250,000, walked for each such connection | One pass for all of them |
| Sources, up to 1,024 with 4,096 adopted series | Copied for each batch that named one | Copied only to change one, and such batches weigh more |
| Unanswered batches | Walked for deadlines every 100 ms | The same. No input adds a pass. |
| Queues of waiting batches | Lined up once for each version | The same. They hold only what waits, for 3 s at most. |
| A connection's latest tries, scan cursors, recent and logged writes | Bounded, and looked up by key | The same |

The ends and the held batches were found by reading, and neither was seen to stop a feed. The sources were. With 1,000 of them, a flood of tiny batches kept another
publisher waiting for 4.9 s if each named a source, and 7.5 s if each retired one. Now that is 0.06 and 0.10 s. A flood of parts of one of 64 unfinished loads costs 0.07 s. Each figure is from one run of 6 s.

## The Python publisher

It speaks RESP itself, in about 40 lines. Client libraries resend on their own, and the package would gain its first dependency. It works on a thread of its own, since a batch must be
sent again even if the program never calls again. When a batch is refused, it commits an empty one under that number before it says so. Otherwise an earlier try that some server
still holds could commit after the caller was told that it never would. It does not open a new run by itself after `NORUN`: a restore has lost acknowledged updates, and only the caller has the current values.

## An independent try

A model tester that had not written this tried for 30 minutes, on real processes and three busy cores. The servers lost nothing and applied nothing twice.

| Try | Size | Result |
|---|---|---|
| Raw publishers and two terminals against a model, on three and five servers | 3 runs, 663,000 batches, 16,000 answers, 44 server faults | No wrong value. Overlapping faults once cost the quorum, and so began a lineage. |
| Four `Publisher`s with 1% of bad batches, under kills, pauses, cuts, resets and old disks | 4 runs, 198,000 acknowledged, 2,152 refused, 15,000 answers, 50 faults, 96 changes of publishers, 3 live restores | Nothing lost, doubled or mixed, and no refused batch applied |
| One run through rename, rotate, narrower rights, remove, forget and add | Each once, asked at three servers | Its receipt held until `forget`, and never passed to a new publisher of its name. |
| Three publishers flooding at once: openings, short runs, reads, unknown and long names, holes, pings, sessions, empty batches and load marks | 10 floods of 7 s | A quiet publisher kept its runs and receipts. Another's longest wait was 0.34 s. |
| Every disk put back from a copy | One server, and three | Each `Publisher` stopped, and no id came again. |
| `NORUN` in the middle of a load, by eviction and by a restore | Each once | The load failed, and said to run it again. |
| 0.4.0 killed under three pipelining publishers, with 16,300 stored names, and upgraded | 41,000 batches | Each applied once, and 11,220 repeats got their first replies. |

| What broke | What was done |
|---|---|
| A restart under a stored name that changed connection got old receipts. | The name ends, as above. |
| Ctrl-C in `send` hung the program, at the seventh try. It had fallen inside `Condition.__enter__`, which is Python code, and left the lock held. | A plain lock and queues replace the condition. 2,000 interruptions then hung nothing. |
| Ctrl-C in the constructor left a thread and its connection behind. | It is halted. |
| A future's callback that called `publish` waited for itself. | It raises, and `send` does not wait there. |
| Each refusal changed server and sent the whole pipeline again. Of 4,000 bad batches, 288 were answered in 20 s. Six refusals beside a paused server took 15.5 s. | It stays, reads the other replies and notes every bad command. Those now take 0.3 to 0.6 s, and 0.3 s. |
| A member of an enum of strings was published as `Side.BUY`. | Its value is. |

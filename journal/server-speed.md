# The broadcaster at ten times the rate

## The problem

At 200,000 updates a second, 0.2.0 planned, committed and applied in turn for 61 ms a version, and acknowledgements fell 1.9 s behind.
On an ordinary day it spent a fifth of its time waking, and left 3% of the air unused.

Figures are from the bench at full size with one terminal, about 25 s a run, on an otherwise idle 8-core AMD EPYC virtual machine that
ran the servers, etcd, the publisher and the link. Each is one run, and two runs of one build differed by up to 3 ms at the median and
severalfold at p99. So a gain in delay of less than that is not shown.

## The roofline

`kestrel-lab stages DIR` times the stages by themselves. These are for `sustained`, 5,000 updates a version, on a busy 32-core machine and
before the changes below.

| Stage | Core ns an update, on one thread | ms a version, on four | What bounds it |
|---|---|---|---|
| Parsing RESP and replying, at the origin | 1,200, from the bench | Not on the engine | About 150 bytes of text an update |
| Planning | 1,900 | 3.9 | Cache and page-table misses, about four to a record |
| Coding | 1,200 | 4.3 | Sorting and binning each column |
| Freeing the batches and the plan | 170 | 1.0 | |
| Committing | | 4 to 5, from the bench | etcd |
| Decoding | 280 | 1.5 | |
| Storing | 920 | 1.6 | The same misses |
| Air | 11.4 bytes before parity | About 14 | The link |

The link carries about 350,000 such updates a second, once parity, repair and the disks' least share are taken out. So the engine is not the
limit if its stages take under 3 µs of elapsed time an update. They now take 2.5 µs at 300,000 a second, commit included. Offered 400,000, the feed took 353,000, with the stages at 30 ms a version.

## Planning ahead of the commit: not built

Planning a version needs the store as the one before leaves it. So to overlap it with that one's commit takes a second store.

| Option | Cost, estimated | Verdict |
|---|---|---|
| A planned store that is copied on write | 15,000 columns of 2.3 KB copied for each version | Dearer than the commit that it hides |
| A planned store of its own | 220 MB, and each version stored twice | It raises the highest rate and shortens no update's way. A starved machine, where we are slowest, would only have more to do. |
| Overlap only what needs no planned state | Nothing | Chosen. A large entry is decoded, and its batches freed, while the log commits it. |

The stages take 16 ms of each 25 at 200,000 a second and 19 ms at 300,000, so the next version is seldom due before the last is applied. A
planned store would pay where commits take over about 10 ms at those rates. It was not measured.

## Each change by itself

| Change | Without | With |
|---|---|---|
| No hold after a report block of 32 packets: median acknowledgement at 200,000 a second | 70.7, 71.3 ms | 48.9, 46.5 ms |
| The same at 300,000: median, p99 | 222, 794 ms | 63, 312 ms |
| Decoding beside the commit: applying, at 200,000 | 4.7 ms | 3.5, 3.4 ms |
| Huge pages for the store: applying, and a standby's cores, at 200,000 | 4.0 ms, 0.46 | 3.5 ms, 0.40 |
| The pacer leaves one burst on the wire unused, and not its own depth: the busiest second | 38.6, 38.4, 38.7 Mbit/s in 0.2.0 | 39.4 to 39.95 Mbit/s |
| Streams between servers, and prompt heartbeats to the broadcaster alone: a standby's cores | 0.18 | 0.15, 0.13 |
| A monitor naps while no report is awaited: its wakes a second on a standby, and on the broadcaster | 1,570, 1,570 | 390, 100. It saves only 0.01 to 0.02 of a core. |
| Forwarding a first batch at once, and switching off Abseil's search for deadlocks | | No gain that showed |
| gRPC's `poll` strategy: a standby's cores | 0.15, 0.13 | 0.12. Not taken: we did not test how soon idle channels then reconnect. |

Logging the sections as they air, and coding a piece's columns on several threads, are in all these runs but those of 0.2.0.

The guess had been that the engine would stay the bottleneck. Once it kept up, half of the delay was in the report channel, which held
reports back to share parity that grows with the block anyway. On `burst`, an update is now readable in 67 ms at p99. Smaller blocks cost an estimated 3% of the air in a burst.

## Takeovers with no fault

With a whole bench on one busy core, `chains` had 10 takeovers. The last warnings named the first two causes, and the simulation found
the third. Each has a story in the simulation. That run was not repeated.

| Cause | Cure |
|---|---|
| Where every commit is slow and erratic, some server's last four probes are always quick. | Unless the slowness is sudden, the other server must be three times as quick for 2 s without a break. |
| Monitors that waited for a processor looked like silence on the air. | Heartbeats say how far each monitor has listened, and only that time counts. |
| A broadcaster whose next entry was always due never read the log's copies of its own. Once those were trimmed, it took itself for left behind. | It reads them first, and a trim that it has already passed is harmless. |

## What is left

- Coding pages is 0.6 of the broadcaster's 1.1 cores at 20,000 a second. The engine and the sender take 0.15 each.
- The median acknowledgement is 25 ms: 12.5 waiting for the next version, 6 in the stages, and the rest in forwarding, pacing and replying.
  Reaching 20 probably needs versions closer together, which every terminal would pay for.
- Some runs at 200,000 a second had one stall of 0.2 to 1.1 s, whose cause was not found.

# Which mechanisms earn their place

We switched off each mechanism in turn. One that gains under a tenth everywhere goes. The switches were not committed.

The grid's runs were at a tenth of the size with `--slowdown 0`, two terminals and 60 snapshots, and each is one seed. A light load is a quarter of the usual rate.
A small change to the air moves every loss, so storm cells are noisy: a switch that changed only a few early packets took one from 22 s to 5 s. Where the grid had no
case for a mechanism, we give the unit test that has. The simulation's figures are from 120 seeds, with about 8,000 pinned answers.

| Mechanism | With | Without | Verdict |
|---|---|---|---|
| The loop of a quiet feed's old values | 912 snapshots abort in the simulation | 897, and no test of the terminal fails | **Deleted** in 54a9bdc. It also took 1% of the air. |
| The second airing of old values | 912 abort. On light `registry`, 20% in bursts of loss and 27% in a storm. | 920. 18% and 13%. | Kept, narrowly. It gains nothing that we could measure in the mass, and lengthens a light feed's turn by 4%. But it is the only way for a snapshot to take a record back across a fade, and two fault tests abort without it. |
| Row disks | `hostile`: a first read in 356 s | A planned turn of 1,840 s. The run was not played to its end. | Kept. `sealed` never uses them. |
| Windows | Storm, whole records at p99: 22 s on `market`, 95 s on light `registry` | 53 s, 136 s | Kept. A saved cache is also of no use without them. |
| Suspicion of tracked records | A watch beyond the cache is back 3.1 s after a fade of two minutes, if only its prices changed | 28 s | Kept. The grid shows no gain, since all its groups change. No test had covered it. |
| Trails | `registry` at 30,000 a second: reads that follow keys end in 44 s | Four tests of such reads fail | Kept. They gain nothing while old values air. |
| Copies of tracked records at a snapshot's version | A standing portfolio that follows keys is answered at once with no old values | It aborts | Kept |
| Recent reads' records | A repeated read beyond the cache is answered at once | Its test fails. We did not time it, but it would wait as a first read does. | Kept |
| Old pages held for a snapshot | 912 abort, and 218 answers need old values | 906, and 560 | Kept. With no old values on air, three tests of snapshots fail without them. |
| Frames that wait for their model | A hot watchlist from power-on: 4.2 s at the median, on `market` at half size in bursts of loss | 5.3 s | Kept |

We did not measure the protection of a scan's cached pages of keys. No test fails without it, now that a scan follows the pages that it has waited for, but a watch of
a range would stall for one airing when its page is evicted or replaced by one that is ahead of the reports.

## Power-on

Where the market fits with memory to spare, no first read waits for either disk, so the quick disk now turns faster there (c4d70ac). Its weight rises from 0.8 to 3
as the spare memory goes from nothing to an eighth of the cache. So nothing changes beyond the cache. These are the grid's worst of three terminals before and of six after.

| | Prices | Whole records | Hot watchlist |
|---|---|---|---|
| `market` | 10.6 s, now 6.5 | 20.3 s, now 23.1 | 5.9 s, now 3.9 |
| `wide` | 16.0 s, now 14.6 | 21.1 s, now 22.7 | 3.9 s, unchanged |

A hot watchlist takes one turn of the hot disk, and two if a packet is lost that cannot yet be mended. That is luck, and not this change: in bursts of loss the worst of ten
terminals took 7.3 s. Airing the models three times as often left that at 7.3 s. On `brief` the hot disk is held to its share and takes 6.3 s. Five seconds would
need about 2% of the air of its first reads.

The bench's watches on `brief` showed a p99 of many seconds because a watch of whole records takes 72 s to collect, and a terminal counts as tuned in after 60. One run
of 12 terminals had a p99 of 5.3 s over all repeats, and 0.6 s over those after a watch's first answer. The bench now reports the second as `watched_warm`.

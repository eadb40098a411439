# Bad weather and heavy load

*These are measurements of release 0.2.0, or of the commits before it that are named. [The manual](../../docs/performance.md) has the present figures.*

    kestrel-lab generate wide --out wide-gaps --weather gaps --terminals 100 --seconds 400
    kestrel-lab bench wide-gaps --terminals 16 --seconds 140

The other runs differ in the [workload](../../docs/lab.md#workloads), `--weather` and `--loss`. `lab/measure/scripts/weather_runs.py OUT` runs
a wider set, with outages, bursts of updates and large batches.

These figures are from [the bench](../../docs/lab.md#the-bench) at full size, with 8 to 20 terminals and one run of two to four minutes each.
**No run broke a promise.** The 32-core AMD EPYC virtual machine (Debian 12) was shared, with a load average of 40 to 80, and
the sender reached only 80% to 99% of the link's rate. That lengthens every wait for a disk. Figures marked *simulated* are from the same
broadcaster and terminal cores in simulated time, at the full rate.

## Gaps

A terminal repairs a gap of up to 17 s from the air, and keeps its cache. Prices come back first. This is the worst of 2 to 4 waits from
the signal's return to a read of 500 keys, in seconds:

| Signal lost for | 0.5 s | 1 s | 3 s | 5 s | 10 s | 15 s | 30 s | 120 s |
|---|---|---|---|---|---|---|---|---|
| `market`, prices | 0.18 | 0.33 | 0.96 | 1.6 | 3.2 | 4.7 | 10 | 8.3 |
| `market`, whole records | 0.40 | 0.63 | 1.8 | 3.1 | 5.9 | 8.6 | 31 | 23 |
| `wide`, prices | 0.20 | 0.57 | 1.0 | 1.6 | 3.2 | 4.5 | 16 | 18 |
| `wide`, whole records | 0.39 | 1.13 | 2.1 | 3.0 | 5.5 | 8.6 | 8.7 | 32 |

The last two columns have one or two waits each. After such a gap the changing pages are reloaded, which takes up to a turn of their disks.

A market that only just fits the cache, such as `wide`, pays for that in two ways:
- The servers may shorten the window. A server's status shows it.
- After a minute without a gap, a terminal that is short of memory lets half of the window go. Its next gap then takes up to 4 s longer.

## Fades that repeat

A read keeps what it has collected through every gap that is repaired. *Simulated*, on `market`:

| Fades | A watch can be answered | From power-on: prices, whole records | Longest wait once warm |
|---|---|---|---|
| 0.2 s every 3 s | 96% of the time | 13 s, 40 s | Under 0.1 s |
| 3 s every 30 s | 84% | 14 s, 28 s | 4.2 s |

[performance.md](performance.md#against-release-010) has `storm`. Its long waits follow fades that outlast the window, power-on, and pages that a full cache has evicted. A disk's next turn then loses other pages
to other fades, so a terminal needs two to four turns to have them all. For such a site, add a [second line](../../docs/terminals.md#the-terminal-file): two lines that each
lose half of the packets make one whole.

## Steady loss

With the default `design_loss`, on `market`:

| Packets lost | 1% | 5% | 7% | 10% |
|---|---|---|---|---|
| Prices from power-on: median, worst | 8.7, 16 s | 10, 15 s | | 17, 22 s |
| The same, worst of five, *simulated* | 7.5 s | 7.5 s | 8.1 s | 22 s |
| Whole records from power-on, worst of five, *simulated* | 21 s | 21 s | 37 s | 100 s |
| Share of all time in which a watch is live | 100% | 98% | | 92% |
| A watched portfolio's longest wait | 15 ms | 62 ms | | 116 ms |

Pages bear 4% more loss than `design_loss`. Past that, each turn leaves some missing: about a tenth at 10% loss, and half at 20%. A waiting
read then names packet loss as the cause, and its expected wait counts the extra turns. If terminals usually lose more than 5%, raise
[`design_loss`](../../docs/install.md#air): each further 1% makes the disks about 2% slower.

## What it costs

| Share of the air, *simulated* | Reports, with their parity | Repair | Parity of the other blocks |
|---|---|---|---|
| `market` | 8.1% | 9.3% | 10.1% |
| `wide` | 8.2% | 10.8% | 9.9% |
| `sealed` | 43% | 3.4% | 6.6% |

## Load

Repair slows down as updates fill the air, and its window shortens, because terminals must hold it. It can mend a gap of about its speed
times its window. A server's status shows both. To mend a short burst it takes up to half of the air that updates leave.
A feed whose pages could all air every 2.5 s gives the rest of its air to repair, up to `repair_share`. With 30,000 records at
2 Mbit/s, prices are back 0.6 s after a fade of 10 s.

| Workload | Updates | What repair can do |
|---|---|---|
| `sealed` | All accepted | Gaps of up to 0.2 s. That is enough for 3% loss and for bursts of 20 ms (*simulated*). At 7% loss, or with bursts of 200 ms every 5 s, reads keep starting again and never end. |
| `sustained`: 200,000 a second | All accepted | Prices were back within 7.6 s of gaps of up to 5 s, and were reloaded after longer ones. Whole records survive only the loss of a few reports. The sender was starved, and reads of whole records outlasted the run. |
| `overload`, at scale 0.25 with 1% loss in bursts | 41% met `TRYAGAIN` | Almost nothing: 12 of 285 gaps were repaired. Pages had 5% of the air, and no read ended within the run. |

[growth.md](growth.md) has what higher rates cost the servers.

`lab/measure/scripts/crowded_air.py WORKLOAD` fills the link from five publishers. With release 0.1.0, a batch past the limit was refused
0.18 s after `EXEC` with 25,000 records of 200 bytes, and 0.84 s with 100,000. Publishers that waited for their replies were
slowed and never refused. Two with 16,000 writes in flight got 5,075 a second each, and those with 12,000 and 8,000 got 4,331
and 3,319. One that sent 100 at a time waited up to 2.5 s for them, behind the others' reports.

## The share of the air for old versions

![Aborts and waits against history_share](history-share.png)

Each point is 600 snapshots of two steps, with a pause of up to half a cycle, in simulated time with release 0.2.0. [The grid](../../docs/lab.md#the-grid)
measures aborts at the default share.
At this scale a quarter of the ticking pages do not fit the cache, so most snapshots of whole records depend on history.

| Workload | `history_share` | Snapshots | Held | Undone | From history | Of those, in a later cycle | Aborted |
|---|---|---|---|---|---|---|---|
| `wide`, scale 0.1 | 0 | 3,000 | 153 | 1,220 | 0 | 0 | 1,627 |
| `wide`, scale 0.1 | 0.2 | 3,000 | 117 | 911 | 1,972 | 1,640 | 0 |
| The same in the bench, with cold terminals and retries | 0.2 | 1,008 | 30 | 427 | 551 | 472 | 77 tries |
| `market`, full size | 0.05 | 130 | 130 | 0 | 0 | 0 | 0 |
| `wide`, full size | 0.05 | 130 | 130 | 0 | 0 | 0 | 0 |

No answer was wrong, and no abort was for age alone. Cycles are counted from the run's start. Of the 1,972, 666 took a whole cycle or more.

- **A feed that fits the cache needs little history**, since terminals keep their own old pages.
- **If it does not fit, and programs pause between steps, raise `history_share`** until none aborts with `no_old_versions`.
  Old values take about one and a half times the bytes of the reports, and those of uncached pages air twice. `kestrel-lab codecs` measures them.
- The air comes out of the pages. From 0 to 0.2 the cycle grew from 42 to 60 s, and a plain read's median wait from 5.5 to 8.4 s.

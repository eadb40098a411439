# Large reports as rows of their repair code

This supersedes the blocks of [report-blocks.md](report-blocks.md) for large reports, and the sizing in [repair.md](repair.md).
Figures are from [the grid](grid.md) at full size with `--seconds 30 --reads 300 --terminals 3`, one run each, unless they say otherwise.
The cache's policy and the pages' code changed in the same hours, so only the counts of gaps are this design's gain by itself.

## The problem

A report block that lost more packets than it had parity was lost whole, and with it the digests of the sums that followed. On `sealed` a block
has 35 packets. At 7% loss a tenth of them were lost, repair ran at 0.08 of the reports' rate, and the terminal was never live. In a burst of updates the
window shrank as the reports grew, and a fade of 0.5 s was past repair.

## Options

| Option | Verdict |
|---|---|
| The next block carries the digests of the last one's packets | Fails when blocks are lost in a row, which is when it is needed. Not built. |
| A second small block with the digests, beside the whole block and its parity | By arithmetic, a lost packet spoils two rows, and a failed block's parity is wasted: 2.9 rows lost for 3.7 sums at 7%. Not built. |
| Use rows unchecked, and check a signature after recovery | One forged row spoils every solution that it enters. Not built. |
| Every sum also takes all of the newest rows | A terminal without the whole window would have no parity at all. Not built. |
| **A small signed block gives the rows' digests. Short sums replace parity.** | Chosen (70814ef). |
| The same for every report, however small | In a storm on `wide`, 20 terminals for 200 s, watches were fresh for 93.9% of reads against 93.5%, with a third more gaps. It also needs a signature check for each version. Reports of up to six rows stay in their blocks, and so do those that one interval's repair outweighs. Without the latter rule, `wide` had a gap of 20 ms about twice a minute in clear sky. |

Replays stay in blocks too, because a monitor that has gone past them cannot solve for their rows. So blocks and their parity remain.

## What each change gained

| Change | Before | After |
|---|---|---|
| Rows, with a least speed of 0.14: `sealed` at 7% | Never live | Live for 70% of the time, and no gap given up in 1,200 s |
| The same: `sealed` with 1% loss mostly in bursts, p99 | 225 s | 156 s |
| The same: `sealed` in clear sky | 149.6 s | 155.0 s |
| A speed of 0.12 over a window of 16 s, and the block in two halves with two of parity, not three copies | 155.0 s | 150.9 s |
| All classes are solved together while at most 64 rows are missing: time live at 12% loss, 13 rows a report, in the unit tests' rig | 40% (9% in blocks) | 84% |
| Repair's share halves at a first-read wait of 5 s, not 15, except for prices: `brief` in clear sky | 53.3 s | 52.0 s |
| No more classes than one block has sums | A lost block waited up to 160 ms for its classes, by arithmetic | Not measured apart |

At f31b0c5, with the pages' new code and two terminals, `sealed` waits 150 s in clear sky and 163 s at 7% loss. One commit of that code (0b054c6) let its solver fill
the cache at 7%, and some reads then never ended.

By arithmetic, a longer window costs `sealed` far less than the same safety in air, since the ring is kept for the pages anyway.

## A fade inside a burst of updates

Each window now gets the memory that it takes to mend 0.7 s at its present speed, by a meter of 0.6 s. It shrinks by at most 12% a second.
These are p99 seconds for whole records, and in brackets for watches, which show whether a gap was given up.

| Windows | `market`, fade of 0.5 s | `wide`, the same | `wide`, no fade |
|---|---|---|---|
| Before (8dc11a0) | 23.8 (21.9) | | |
| Sized by the rate over 2 s, and free to shrink at once | 1.9 (1.2) | 23 (22) | 0.13 |
| By the quick meter, up to twice the usual size | 10 (1.2) | 24 (1.2) | 3.0 |
| Up to 1.25 times | 22 (1.2) | 23 (1.2) | 0.58 |
| The same, with the pages' new code | 1.8 (1.2) | 24 (22) | |
| **Up to 1.5 times** (f21d686) | **1.8 (1.1)** | 23 (2.1) | 0.95 |

`wide` has no memory to spare, so its window evicts pages, and an evicted page that airs in the fade costs a turn.

## Faults that we made

- **A window shorter than one block.** A feed planned for a cache of 220 kB had 15 kB of window and blocks of 45 kB, so most rows had no sum.
  The simulation found it. Reports now stay in blocks unless the window has room for eight.
- **The first report lacked a row.** Its sums reach back before power-on, so the terminal waited 17 s for the window to pass, and a hot watchlist on `brief`
  took 18 s, not 6. A terminal now starts again if it has listened for under a second. Our first rule did so after every skip, and gave up holes that could be mended.
- **Prices took most of repair's air in a burst,** at a speed of 1.6 against 0.2 for the rest. What is left after the least speeds now speeds both up alike.
- **The first test of steady loss passed without the rows.** We noticed only on switching them off.
- **Both checkers called a report missed while its block's sums were still to come.** The simulation's failed 11 seeds of 80, and the bench's gave 94 breaches
  of P5 on `overload`. A report now counts as missed once a later block has come, which the simulation also demands for reports that never became whole.

## When publishers fill the link

These are real processes at scale 0.1, four terminals, with 1% loss mostly in bursts. Admission already left repair its reserve, and no gap was given up.

| Workload | Refused | Gaps | Cycle | Whole records, worst |
|---|---|---|---|---|
| `sustained` | None | 65 | 58 s | 38 s |
| `overload` | 64% | 152 | 311 s | 314 s |

## Recovery after a gap

This is `wide` on real processes, with eight terminals and one to three samples in each column. The figures are the worst, in seconds.

| Gap | 0.5 s | 1 s | 3 s | 5 s | 10 s | 15 s | 30 s | 120 s |
|---|---|---|---|---|---|---|---|---|
| Prices | 0.18 | 0.61 | 1.1 | 1.6 | 3.0 | 4.5 | 13 | 14 |
| Whole records | 0.28 | 1.1 | | 2.8 | 5.4 | 8.5 | 22 | 22 |

Past the window, quiet groups are cleared within 2 to 3 s, and busy ones take one turn. **We built nothing to shorten that turn.** It would take air from the
quiet groups, and so from power-on. In a storm the reload is also the smaller cause, as the next section shows.

## The storm

On `wide`, with 20 terminals for 200 s (f21d686), the listening wait was 11, 22 and 47 s at p90, p95 and p99. The targets are 0.5, 5 and 20. Watches were fresh
for 93.5% of reads. On 16 real processes, with 392 reads, the waits were 0.42, 8.1 and 38 s, and a watch was live for 92.9% of the time.

| A terminal lacks pages | Share of the time |
|---|---|
| From a spell of 10 to 30% loss, which fills the cache within seconds, and then loses the pages that were evicted | 7.5% |
| From a fade of over 1 s. Most were repaired, and evicted pages in the same way. | 4.5% |
| From power-on | 1.5% |
| From a later gap that was given up | 1.1% |

The memory goes to solving for lost pages. Dropping that backlog once a cache with room for the market has begun to evict gave 2.5, 18 and 47 s on the same
seed. The cache's policy now gives it up before the first eviction instead (6a731bf). **With that, the same run waits 0.038, 2.0 and 24 s,** so p99 still misses.
Watches were fresh for 93.4% of reads. The real processes and the crowd below were not run again.

## Saying that a read cannot end

A read is stale with `weak_signal` in three cases. It goes on waiting, since weather changes.

| Sign | Known after |
|---|---|
| The reports that are missing outgrew repair in four of the last five seconds | 4 s |
| Three gaps were given up, closer together than a turn of the read's disk | The third |
| The forecast is over ten turns and five minutes | A few seconds of pages |

We did not count lost packets, because whether a rate is bearable depends on the feed's load. On `sealed` at 15% loss the terminal said so for 97% of the time,
and at 7% never. The second sign comes late: a read in a storm may wait for minutes before it is told.

## 300,000 terminals

We recorded 200 s of `storm` from real servers, and played 140 s of it to the model. That took 59 core-minutes.

    kestrel-lab generate storm --seconds 200 --tail-seconds 90 --out storm
    kestrel-lab bench storm --terminals 16 --seconds 200 --late-share 0 --keep run --record-air storm.air
    kestrel-lab crowd storm.air storm --against run --warm-up 60
    kestrel-lab crowd storm.air storm --warm-up 60 --asking 70 --decoding 500 --sample 80

The crowd had 8.7 million gaps, of which 1.5 million lasted over 100 ms and 20,072 were given up. The 500 terminals that ran the shipped repair noticed every one.
On average 5.9% could not answer for prices, and at worst 17%. Every read ended. With the fades counted, the wait for prices was 20 s at p99 and 33 s at p99.9,
and for whole records 30 and 43 s.

| The model against | 16 real processes, on the same packets | 40 whole cores, evenly spread | 40 whose model gave up a gap |
|---|---|---|---|
| Gaps: real, modelled | 496, 480 | 1,384, 1,429 | 1,529, 1,500 |
| Given up | 1, 1 | 3, 4 | 46, 54 |
| Longest wait for prices | 21.1, 21.1 s | 19.6, 20.6 s | 30.9, 30.8 s |
| Longest wait for whole records | **52, 29 s** | **43, 30 s** | 43, 41 s |
| Waits within 1 s of the model's | 135 of 154 reads, but 9 of the 28 slow ones | 32 terminals | 22 terminals |

**The model agrees on gaps and prices, and is still too hopeful for whole records.** It evicts nothing, so it misses the storm's largest cause.
The ten reads that differed most waited 24 to 52 s where the model gave at most 1 s. For that tail, use the grid.

## What is left

- **`sealed` misses its target in bursts of 200 ms.** The median is 191 s and the p99 372 s, and a read from power-on outlasted 400 s. A gap is given up
  about every 300 s, and 1.3% of the pages are lost. The target is 330 s.
- **Steady loss of 10% is outside the range.** Reads of whole records on `market` and `registry` had medians of 84 and 134 s, and some outlasted the grid's patience.
  After 6a731bf, `market` had a median of 100 s and a p99 of 146 s. At 7% it waits 0.095 s, `registry` 11 s and `brief` 52 s. Those runs had two terminals.
- **Some reads of `brief` never end in a storm,** whose fades outlast its repair of about 2 s. Its prices take 0.55 s at p99 in bursts of 200 ms.
- **`market` in bursts of 200 ms** waits 0.25 s at p99 over 2,000 reads, against 0.21 in 0.2.0. With another seed it waits 0.21 s against 0.22.

# Performance

*These are measurements of release 0.2.0, or of the commits before it that are named. [The manual](../../docs/performance.md) has the present figures.*

Figures are at full size: 2 million records, 20,000 updates a second, 40 Mbit/s, a 64 MB cache, 1% loss and a 270 ms link. They come from
[the bench](../../docs/lab.md#the-bench), which checks every value of every answer, unless they say *simulated*. No run broke a promise. Machines are 32-core
AMD EPYC virtual machines with Debian 12, and each ran the three servers, the link and all the terminals.

## Against release 0.1.0

    build/kestrel-lab generate wide --out /tmp/wide --terminals 50 --seconds 170 --tail-seconds 90 --seed 7301
    build/kestrel-lab generate storm --out /tmp/storm --terminals 40 --seconds 170 --tail-seconds 90 --seed 7302
    build/kestrel-lab bench /tmp/wide --seconds 170 & build/kestrel-lab bench /tmp/storm --seconds 170

The two commits ran alternately, three times each, and each cell has all three runs. The host was short of processor time in the third
pair. The **main number** is the p99 wait for 500 whole records that a terminal has not been asked for before. Misses are bold.

| `wide`, at p99 | Samples | Target | 0.1.0 (a97ffdc) | 11b9c24 |
|---|---|---|---|---|
| The main number | 226 | 0.1 s | 10.8, 10.7, 11.4 s | 0.080, 0.078, **0.123** s |
| Its median | | | 5.0, 5.0, 5.1 s | 0.030, 0.027, 0.047 s |
| 500 new prices | 225 | 10 ms | 14, 16, 33 ms | **16, 20, 36** ms |
| A watched portfolio | 463 | 10 ms | 3.6, 4.5, 11 ms | 3.9, 3.3, 8.4 ms |
| From power-on, prices: the worst | 3 | 16 s | 19, 19, 19 s | 14, 15, 15 s |
| From power-on, whole records: the worst | 2 | 32 s | 44, 44, 44 s | 26, 23, 28 s |
| A snapshot of two steps: the median | 38 | | 37, 33, 43 s | 0.044, 0.043, 0.065 s |
| The same, the worst, cold terminals included | | | 79, 66, 74 s | 20, 20, 21 s |
| Send to readable, less the link's delay | | 60 ms | 88, 86, 118 ms | **71, 65, 93** ms |
| Acknowledgement | | 60 ms | 73, 73, 97 ms | 56, 53, **74** ms |
| An answer's age, with the link's delay | 1,437 | 1 s | 0.36, 0.36, 0.37 s | 0.36, 0.35, 0.40 s |
| The cycle | | | 50, 53, 50 s | 27, 27, 30 s |
| A terminal's peak memory | | 80 MB | 89, 89, 89 MB | 78, 78, 79 MB |
| A terminal's share of a core | | 2% | 4.2, 4.5, 5.3% | **3.4, 3.3, 3.9%** |
| A server's peak memory, without etcd | | 2 GB | 0.96 GB | 0.93, 0.92, 0.90 GB |

| `storm` | Samples | Target | 0.1.0 (a97ffdc) | 11b9c24 |
|---|---|---|---|---|
| Share of all time in which a watch is live | | 85% | 57, 59, 58% | 88, 89, 89% |
| A watched portfolio: the median | 365 | 10 ms | 1.6, 2.0, 3.2 ms | 1.0, 0.9, 1.4 ms |
| The same, p99 | | | Unanswered | 11, 11, 11 s |
| 500 new prices, p99 | 199 | | Unanswered | 5.2, 5.0, 4.8 s |
| 500 new whole records: the median | 200 | | 22, 26, 29 s | 0.037, 0.035, 0.054 s |
| The main number | | | Unanswered | 35, 91, 62 s |
| A terminal's peak memory | | 80 MB | 86, 88, 87 MB | **85, 86, 86** MB |
| A terminal's share of a core | | 2% | 4.3, 4.6, 5.7% | **5.8, 5.6, 6.5%** |

"Unanswered" means that over 1% of the reads were still open when the updates ran out. A terminal's figures include the bench's own loss
model and recording. A read of prices is spread over decoding pages, one pass over the ring and bookkeeping, and nothing in it dominates.

## The size of the market and of the cache

A first read is immediate while the compressed market is about 7 MB smaller than the cache. Beyond that it waits for one turn of what does
not fit. These are release 0.2.0's, *simulated* by [the grid](../../docs/lab.md#the-grid) in clear sky.

    build/kestrel-lab grid '*/*/clear' --json grid.json && lab/measure/scripts/plot_grid.py waits.png 0.2.0=grid.json

| 500 new whole records, p99 in seconds | `market` | `wide` | `wide` in 60 MB | `registry` | `brief` | `sealed` |
|---|---|---|---|---|---|---|
| Coded size, MB | 49 | 55 | 55 | 75 | 190 | 350 |
| The floor | 0 | 0 | 0.3 | 3.8 | 29 | 91 |
| At 20,000 updates a second | 0.10 | 0.065 | 4.1 | 15 | 57 | 194 |
| At 30,000 | 0.11 | 0.081, and 16 on real processes | 5.8 | 42 | 62 | 349 |
| With bursts of updates | 23 | 22 | 24 | 88 | 101 | 218 |

![The wait for whole records against the market's size](../grid-0.2.0.png)

[udpcast](timings.md#udpcast) looping a zstd snapshot is the best alternative that we know.

## Large reads

`tools/time_large_reads.py` gives these on `market`, on a machine with a load average of about 80. A quiet terminal peaks at 71 MB.

| | Takes | The next 500 | Peak memory, with the caller's answer |
|---|---|---|---|
| 50,000 prices | 0.75 s | 13 ms | **105 MB** |
| 100,000 whole records | 3.8 s | 64 ms | **264 MB** |
| The process stopped for 3, 12 or 30 s | 0.9, 5.9, 23 s | 58, 115, 94 ms | 77, 79, **84** MB |
| One batch of 87 MB | | | **86 MB** |

## Many terminals on one machine

    build/kestrel-lab generate wide --out /tmp/many --seconds 95 --tail-seconds 8 --terminals 1000 --seed 31
    build/kestrel-lab bench /tmp/many --terminals 750 --per-core 32 --seconds 95 --kill-broadcaster-at 80

**The target of 1,000 processes on 32 cores is missed. 750 fit.** Each column is one run at commit 3133155, on one multicast group.

| | 750 on `wide` | 1,000 on `market` | 1,000 on `wide` |
|---|---|---|---|
| The machine was idle for | 18 to 26% | 0 to 4% | 0 to 3% |
| Drops by the kernel | 0 | 1.7 million | 5.2 million |
| 500 new whole records: median, p99 | 0.10, 0.82 s | 9.8 s, unanswered | Unanswered |
| A terminal: share of a core, largest peak | 3.05%, 83 MB | 2.95%, 118 MB | 3.0%, 114 MB |

A terminal that loses packets has more work to do, so a crowd that runs out of processor time does not recover.
[The journal](../terminal-threads.md) has the profile.

# A crowd of modelled terminals

*These are measurements of release 0.2.0, or of the commits before it that are named. [The manual](../../docs/performance.md) has the present figures.*

## 300,000 terminals

    kestrel-lab generate storm --out storm
    kestrel-lab generate wide --out wide
    kestrel-lab bench storm --terminals 20 --seconds 200 --late-share 0 --keep run --record-air storm.air
    kestrel-lab crowd storm.air storm --warm-up 90 --asking 50 --decoding 500 --sample 40 --curves curves.json
    kestrel-lab crowd storm.air storm --warm-up 90 --asking 50 --decoding 500 --sample 20 --weather wide
    lab/measure/scripts/plot_crowd.py curves.json storm.png

The warm-up fills the caches without loss, and must be longer than the cycle. Then 100 s are played with each terminal's own
losses. In the first half, each terminal asks once for a portfolio's prices and for its whole records.

| Terminals | How they run |
|---|---|
| `--decoding` | The shipped code gathers each block's packets, solves the repair's equations, notices gaps and gives up. Only these can show an unnoticed gap. |
| The rest | Packets are counted against each block's parity, and equations against missing rows. This takes a thirtieth of the time. If the air has more than one stream of reports, all decode. |
| Both | The cache is exactly the pages that the beacon says to keep, with room for repair's whole window. A read ends when each page that it needs is held, reloaded or cleared by a window, and its section has no gap. Delay, reordering, decoding time, the hot disk, evictions and groups that air as rows are left out. |
| `--sample` | These also run the whole terminal core on the same losses: half evenly spread, and half from those that gave up on a gap. |

A gap is unnoticed if a terminal is willing to answer while it lacks a version that it has heard of, or that aired over a second
ago. A terminal is live while it can answer for its portfolio's prices.

On this air the market did not quite fit the cache, and the announced cycle was 71 s. The storm took 27 core-minutes.

| 300,000 terminals, 100 s | 1% loss | `storm` |
|---|---|---|
| Gaps | 10,377 | 5,172,513 |
| Those over 100 ms | 77 | 1,393,729 |
| Those given up on | 0 | 15,001 |
| Unnoticed, among the 500 that decode | 0 | 0 |
| Share of the time live, fades included | 99.999% | 91.0% |
| Wait for prices: median, p99, p99.9 | 0, 0, 0 s | 0, 57, 68 s |
| Wait for whole records: the same | 0.4, 4.8, 5.0 s | 2.0, 67, 84 s |
| Reads still open at the end, of 600,000 | 0 | 129 |
| Whole cores evenly spread: gaps, and the model's | 1, 1 | 338, 350 |
| The same: gaps given up on | 0, 0 | 5, 1 |
| The same: median wait for whole records | 2.9, 0 s | 2.5, 0 s |
| The same: both waits within 1 s of the model's | 8 of 10 | 10 of 20 |

A wait of zero means only the time to decode. A wait in the storm includes what was left of a fade.
**The model is too hopeful for a cache that is this full.** Whole cores wait longer for whole records, and give up on more gaps.

![The share of terminals that cannot answer during the storm, and the tail of their waits](crowd-storm.png)

## The model against real processes

    kestrel-lab crowd storm.air storm --against run --warm-up 90

This gives each process two modelled twins, which run the shipped repair and ask for the same portfolios at the same moments. One loses
the very packets that the process dropped. The other draws its own losses from the same weather, as the crowd does. It prints the three side
by side, or JSON with `--json`, and exits with status 2 if any gap went unnoticed. A recording of 10 minutes takes 1.2 GB of memory.

A terminal counts once it has been on for `--warm-up` seconds. For a process, "unnoticed" is every breach of P5 that the
[bench](../../docs/lab.md#the-bench) finds, and "live" is judged by its standing portfolio. The processes filled their caches in the storm itself,
on a machine that other work overloaded about fourfold.

| 20 terminals, 197 s | Processes | Twins on the same packets | Twins with their own draws |
|---|---|---|---|
| Gaps | 606 | 704 | 685 |
| Those over 100 ms | 284 | 235 | 210 |
| Those given up on, and unnoticed | 2, 0 | 2, 0 | 2, 0 |
| Share of the time live | 86.1% | 90.7% | 88.7% |
| 82 waits for prices: median, longest | 0.04, 57 s | 0, 57 s | 0, 60 s |
| 88 waits for whole records: the same | 11.7, 68 s | 0, 58 s | 0, 69 s |

Of the 170 reads, 100 were within 1 s of their twin's.

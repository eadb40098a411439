# Sums for the declared link

**The problem.** On `memo`, which is three caches large, 500 new whole records waited 54.1 s at the median and 63.8 s at p99. The floor is 28.6 s, and the air's other duties
put the limit near 37 s. A fifth of the pages' air was sums, on a link that loses 1%. Yet those sums were too weak for prices at 20% loss.

Figures are seconds on the grid at a quarter of the size, with `--slowdown 0` and one read in twenty also a snapshot. Each is one run. Rates are given at full size.
Nothing here was timed on real processes at full size.

## The design

- The quick disk always has a third of sums, and the first section's repair mends 1.8 s of a fade each second. Neither depends on what is declared.
- Beyond the cache, `design_loss` and `design_burst_ms` give one number, the flat disk's share of sums. The other section's short sums, repair speed and repair window follow from it.
- `price_period_s` takes the place of the square-root rule where a whole turn is long.
- A file without `design_burst_ms` is read as 200 ms, which gives the earlier sums. So no upgraded feed loses protection unasked.

## What each step gained

Each row adds to the one above, on `memo` in `mostly-bursts`.

| Step | Median | Worst | Reads |
|---|---|---|---|
| Before | 54.1 | 64.0 | |
| Sums of 1/16, leaner protection of the other section, quicker repair of prices, and a quarter of sums for prices every 14 s | 46.5 | 50.9 | 48 |
| A third of sums for prices. This is the planner's forecast, which was 46.4 for the row above. | 48.0 | | |
| Prices every 15 s, and the terminal's cap on a waiting snapshot | 47.3 | 49.9, and p99 49.0 | 178 |
| The other section's repair window cut from about 15 s to 6, so that terminals keep 3.7 MB more pages | 45.7 | 47.2, and p99 46.7 | 178 |
| The same with another seed | 45.9 | 48.3, and p99 47.0 | 189 |
| Prices every 30 s | 41.8 | 43.1 | 94 |

The parts of the second row were not played apart. The short window mends fades of whole records up to about 1.3 s, where the long one mended 3 s at the same speed.

| Other markets | Median | Worst | From power-on |
|---|---|---|---|
| `brief`, 94 reads | 43.8 | 46.4 | 61.7 |
| `memo-ragged`, 41 reads, before the short window | 58.3 | 66.5 | 79.3 |
| `registry` at full size, 66 reads, before the cap | 4.8 | 5.3 | 24.5 |

`registry` had risen from 6.6 to 8.3 s in 0.6.0. That release gave markets just beyond the cache [a quarter of sums](bugs/short-sums-near-the-cache.md), which by that entry's own runs
cost a fifth of the wait. We did not bisect on real processes. Such a market now gets 1/13 on the usual link.

## A fleet in mixed weather

These are the median and the worst wait on `memo`, of 10 to 36 reads on two or three terminals.

| Weather | A new feed's link is declared | That weather is declared | Prices from power-on |
|---|---|---|---|
| 5% loss | 46.0, 47.9, but 89.5 from power-on | | 15.3 |
| 10% loss | 219, 422. Every read ended. | 54.1, 54.7 with a window of 4 s | 15.4 |
| Bursts of 200 ms | 46.5, 109 | 57.8, 130 | 16.9 |
| 20% loss | None in 25 s, and not played longer | 67.5, 68.6 | 14.9 at a period of 14 s, and 15.6 if declared |
| A fade of 10 s | 63.3, 75.4 | | Prices are current 5.8 s after it. |

In declared bursts, the eight slowest reads were all of one terminal, which lost pages past mending and waited another turn.

## Where the air goes

| `memo`, kB/s | Now | Why it stays |
|---|---|---|
| Reports, with their packets' headers | 588 | Masks cannot use the letters' odds until the next format. |
| Their seals, with two spares | 73 | Prices must get through 20% loss. |
| Short sums | 124 | Each section has about one for each block. |
| Long sums | 227 | Over half mend prices after a fade. The rest let reads end at 10% loss. |
| Manifests and their sums | 95 | They vouch for prices too. |
| Hot records, windows and models | 130 | |
| Keys and prices | 375 | The declared period |
| **The flat disk** | **2,815** | It had 2,475. |
| The sums of those three, and their packets' headers | 519 | By arithmetic 187 are for prices, 188 for the flat disk and 33 for the rest, and 110 are headers. |
| The pacer's margin | 54 | It is 18 at full size. |

A read waits only for the air: 45.7 s is the 131 MB that a terminal lacks, at the flat disk's rate. What stands between that and 37 s is the strong protection of prices,
and reports of 30 bytes for an update that holds 21.

## What failed

| Try | Result |
|---|---|
| A quarter of sums for prices, over 4 s | At 20% loss some of eight terminals had no prices after 25 s, at a quarter of the size and at full size. With a third, all had them in 14.9 s. |
| A window of 6.9 s at 10% loss | The worst read took 89.5 s, and one from power-on over 120 s. With 4 s they took 54.7 and 77.8. The rule now gives 4.3 s, which was not played. |
| The declared period on every market | Prices of a small market came later from power-on than before. They turn by the square-root rule again where a whole turn takes under 30 s. |
| Forecasting a wait from the loss of all pages | The quick disk now loses none, and we think that this is why a forecast of 33 s ended in 106. Terminals now lay the loss on the other disks first. |

## What is left

- On `memo-ragged`, old values take 468 kB/s, where its texts hold about 330. Numbers beside a whole text air in their shorter form, so their old values air too. Differences might save 2 s, by arithmetic.
- On `registry`, keys and links have the sums of prices, which take about 220 kB/s.
- Where reports fill the link, 15% loss is past their repair: a terminal gave up a gap about every 25 s.

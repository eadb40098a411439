# A fifth of the packets lost, and fades in a burst

This supersedes the sums' shares and the open faults of [markets near the cache](near-the-cache.md).

## The problem

At 20% loss, whole records of `wide` and `registry` never came. A fade of 0.5 s in a burst of updates cost `wide` a turn, and aborted
snapshots on `registry`. A takeover could also replace the live code with pages.

A figure in the next section is one full-size run of the grid with seed 1 and `--slowdown 0`, on one to eight terminals. It is about the worst of 10 to 100 reads, in seconds.

## What each step gained

| Step | By itself |
|---|---|
| One sum in four packets, for markets of up to 1.5 caches | At 20% loss `registry` took 8.5. `wide` took 2.1 with one terminal's losses, and never ended with another's. |
| A terminal in heavy loss keeps its equations, and caches new pages beside a snapshot | `registry` 6.9, `wide` 5.2. The window grew from 4 to 5 s in the same run. |
| It also takes a late page in place of its own recoding, and remembers pages past the window's edge | `wide` 1.9. The two were timed together. |
| Heavy loss is told by the count of holes, and not of lost rows | `wide` in bursts of 200 ms fell from 2.4 to 0.2. |
| After a fade, eviction starts where the disk has got to. In a gap, the ring is not kept for pages that came long ago. Runs shrink at once in a gust. | Nothing without the next step: `wide`'s fade in a burst took 26. |
| One sum in three in a gust, over 2 s | That cell fell to 4.1. |
| Those sums reach over 1.4 s, and repair's window grows 1.3 times in a gust, not 1.5 | It stayed at 4.1. The burst with no fade took 0.7, where the step before last gave 1.3. |
| Old values that air once have their own stream, and a snapshot waits while it is mended | 1 of 16 paused snapshots aborted on `registry`, for a cause that we did not trace. That is no measured gain on 2 of 32, but the unit test's fade of 2 s is now mended. |
| A window's spans start at the last real change | A saved cache's test failed with the longer turn, and passes again. |

Giving up on one row spoils every long sum for a window. At 20% loss the backlog then takes three windows and 13 MB to clear, which evicts pages and brings the next failure.
So most of the work was to stop the terminal from spoiling its own sums.

## The main number

These are p99 seconds for 500 new whole records, at full size with `--slowdown 0 --snapshots 0`, so decoding counts as free. A pair is seeds 2 and 3, and a lone figure seed 2.
Nothing was tuned to those seeds, or to `market` or `vault`. Storms, and bursts of updates on `brief` and `sealed`, were not run. Nor were real processes.
The runs lacked two later changes: the rule for caches under 250 KB, and the wait for a beacon.

| | `wide` | `registry` | `brief` | `sealed` | `market` | `vault` |
|---|---|---|---|---|---|---|
| Clear sky | 0, 0 | 6.4, 6.8 | 45.6 | 156 | 0 | 75 |
| Bursts of 200 ms | 0.03, 0.1 | 10.2, 8.0 | 47.1 | | | |
| 10% loss | 0, 0 | 6.2, 6.6 | 52.5 | 188 | | 86 |
| 20% loss | 1.2, 1.6 | 7.1, 8.5 | 61.7 | | 23 | |
| A burst of updates | 0, 0 | 15.2 | | | | |
| The same with a fade of 0.5 s | **23.6**, 1.2 | 15.2 | | | | |
| From power-on | 26.4, 26.2 | 25.9, 25.9 | 60 | 170 | 26.9 | 103 |
| `--terminals`, `--reads`, `--seconds` | 2, 100, 30 | 1, 30, 25 | 2, 30, 60 | 2, 10, 40 | 1, 40, 15 | 2, 20, 40 |
| The same in a burst | 8, 240, 20 | 1, 20, 20 | | | | |

On seed 2, a fade in a burst still cost some of `wide`'s reads a turn, though the p95 was 1.1 s. We traced neither that nor `market`'s 23 s.
On `registry`, reads that follow a link took 22 s in a burst, where an earlier run gave 14.

## What it costs

Pages lose a tenth of their air. In clear sky `registry` waits 6.0 to 6.8 s, where earlier runs gave 5.3 to 5.5, and 26 s from power-on, from 23.
Where the market fits, prices get a larger share, and whole records pay for both. From power-on with seed 2, `wide`'s prices take 14.1 s (14.4 before) and its whole records 26.4 (21.7).
`market`'s take 6.8 (7.3) and 26.9 (22.3). We chose that because a read that never ends is worse than one that takes a fifth longer.

## What failed, or was not built

- A stream for old values on every feed cost a small cache its snapshots, and made a market that just fits recode. It is now only for markets beyond the cache.
- Half the memory for the loose stream took more, since terminals then copied its window.
- Remembering pages past the window's edge in every stream ended a snapshot in a cache of 256 KB. Only busy streams do it.
- With a quarter of sums, a test of late pages in a cache of 200 KB failed, for a cause that we did not trace. Caches under 250 KB keep the former share.
- The new air showed an old fault: a terminal gave up a gap if a moment of signal held no beacon. It now waits for one.
- `brief` and `sealed` are unchanged. By arithmetic `sealed` needs 300 kB/s more for 135 s, and slower repair would give 130 at the price of its bursts of loss.
- A terminal that starts in 20% loss needs 20 to 35 s to catch up, and reception then takes 12 to 22% of a core on a busy machine.

## The live code through a takeover

A server that had not overheard the table judged the market by the bounds for entering the live code. The bookmark now names the table's groups.
Changes are metered in feed time, since a replayed log looked like a flood. `LiveCodeSuccessor` has the tests.

# A floor of the cache for prices

This supersedes "The order stays as it is" in [three regressions](three-regressions.md#prices-in-the-burst).

## The problem

On `consolidated`, new prices waited seconds during the burst. We recorded the air of real servers at a tenth of the size, and played it to the terminal's core in simulated time with 1% loss.

    kestrel-lab generate consolidated --out W --scale 0.1 --seconds 95 --tail-seconds 32 --terminals 5
    kestrel-lab bench W --skew-ms=100 --record-air AIR

On three cores the publishers fell 29 s behind, so the busy channels stayed busy for longer than at full size. These are the kilobytes of a terminal with 6,400, in the burst.

| Channel | Its share | Tables, models and reads | The first section's reports | The other's | Keys and prices held, of all |
|---|---|---|---|---|---|
| D | 1,790 | 658 | 97 | 490 | 527 of 656 |
| F | 1,554 | 636 | 91 | 392 | 416 of 523 |
| H | 548 | 269 | 54 | 100 | All 114 |
| K, which was busy | 2,507 | 437 | 363 | 1,374 | All 318 |

All the prices would have taken a quarter of the cache. The busy channel kept its own, since within a channel the other section's reports already go before prices. Between channels they did not.

## The options

| Option | Verdict |
|---|---|
| Prices before all reports | Tried for 0.7.0. Prices that can never fit would leave a small, busy channel no room to mend a report. |
| Prices first only if they all fit in half of the room (53c685f9) | Tried for 0.7.0, where it left 1.5 s. By reading, it had two faults. Open reads shrink the room, and the whole gain then went at once. And every channel's reports were cut in the same proportion, again at each drain, so the quiet channels lost the few that their prices needed. |
| **Prices keep up to half of the room, and the largest claims for reports are cut to one size** | Chosen. There is no edge, and a burst costs only the channel that has it. |
| The same with three quarters | No wait differed in six terminals, so reports keep the larger reserve. |

A report that is arriving, or waits behind a lost one, cannot be done without. Its bytes are granted before the floor, so a report of a quarter of the cache is still kept, whichever channel has it.

## What it gained

Each terminal read 500 new prices every second for a minute, and 500 whole records every 10 s. The replay repeats exactly. "Open" means unanswered when the air ended, 49 s after the last was asked.

| Channels, and MB | Prices over 1 s, of 60: before | After | The slowest, s: before | After | Whole records, median and slowest of six: before | After |
|---|---|---|---|---|---|---|
| Two, 6.4 | 19 | 0 | 4.9 | 0.12 | 45, 49 | 46, 48 |
| Three, 6.4 | 40 | 0 | 8.7 | 0.12 | 47, 53 | 48, 53 |
| Four, 6.4 | 58 | 0 | 13.1 | 0.08 | 55, open | 55, open |
| Four, 8 | 38 | 0 | 5.8 | 0.08 | 49, open | 49, open |
| Five, 6.4 | 58 | 0 | 14.2 | 0.08 | 53, open | 65, open |
| Five, 8.5 | 25 | 0 | 5.2 | 0.08 | 53, 64 | 48, 53 |

No terminal gave up a gap or passed its limit, before or after.

## The channel's own order

Real processes then had one read of seven that took 1.7 s. A second recording, in which the publishers fell only 6 s behind, showed why. A channel gave up the other section's reports for its prices
only if those would have fitted its share twice. That rule suits a lone channel, but a share among several is made to fit them just once. So a channel that was squeezed evicted its prices and kept its reports.

These are the slowest of 40 reads of prices on the second recording, in seconds, for each seed of the loss.

| | Five channels in 6.4 MB | Three in 4.5 MB | Four in 5.5 MB |
|---|---|---|---|
| Before the floor | 9.3, 9.3 | 8.8, 9.7 | 15.0, 13.9, 13.3 |
| The floor alone | 11.2, 0 | Not played | 15.8 |
| A floor of three quarters | 7.3 | Not played | Not played |
| The floor, and a channel cuts those reports to a sixth of its share first | 0, 0, 0 | 0, 0 | 12.6, 12.2, 6.7 |
| **The floor, and it cuts them to the least ring first** | **0, 0, 0** | **0, 0** | **7.1, 6.1, 5.9** |

A channel does so only if its prices take under half of the terminal's cache. The last two columns' five runs gave up six gaps before the floor, and one with the last row.
In the last column, models, tables and open reads take about half of the cache, so we take its prices to have been over the floor.

On real processes, with seven reads of new prices in each run, 0.7.0 took 4.0 s at the median and 8.0 at worst. The floor alone took 0.04 and 1.7 s, and then 0.06 and 0.29 s.
Those runs do not compare well: the publishers fell 29, 9 and 6 s behind, and terminals gave up 0, 2 and 1 gaps, which we did not trace. No promise was broken in any.

## What it costs

The busy channel has less memory, so it keeps fewer reports and has less room to mend pages. One terminal of the six then waited longer for whole records, and one less long.
We guessed that pages came later than the shorter ring reached, and counted such pages in two terminals. There were none. With no loss the slower terminal's reads took 47 to 50 s, so we take it to have lost pages for good.
Prices that take more than half of the room can still be evicted by a burst, down to that half.

## Beside 0.7.0 on real processes

`consolidated` at a tenth of its size was then played by both builds in turn, with three new seeds. The slowest of 6, 10 and 4 reads of new prices took 7.7, 10.4 and 0.02 s on 0.7.0, and 0.03, 6.3 and 0.01 s with the floor.
Terminals gave up 0, 1 and 2 gaps on 0.7.0, and 4, 6 and 3 with it. So the fault is not wholly gone, and the floor may cost gaps. Neither was traced, and the full size was not played.

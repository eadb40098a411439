# The least that each share of the air needs

**The problem.** On `memo`, 500 new whole records wait 46.5 s against a floor of 28.6 s, and the flat disk has only 57% of the link. A link that is declared at 10% loss
made that 55 s, and one with bursts of 200 ms 62 s.

Figures are from `kestrel-lab grid` with `--slowdown 0 --snapshots 0`, one run each. They are at a quarter of the size unless they say otherwise, and rates are given at full size.
Before these changes, the bench waited 2 to 4 s longer than the grid.

## Where the air goes

A read waits for the 133 MB that its terminal lacks, at the flat disk's rate. So each 60 kB/s costs it a second, and so does each 2.8 MB of the cache.
The second column was measured at full size on the usual link. The third is arithmetic: the least that format 4 allows while every promise is kept.

| kB/s | Now | Least | What holds it there |
|---|---|---|---|
| Reports, with their packets' headers | 601 | 580 | An update takes 29.1 bytes. Its mask needs 18.2, its time 5, its two ids 2.9, its prices 1.6 and the choice of a field 0.3. |
| Their seals | 64 | 43 | Without the third copy, 20% loss would take one block in 25, and not one in 125. |
| Short sums of prices | 60 | 39 | A block has 2.6 packets of them. A terminal that starts in 20% loss needs 0.65 sums for those before any margin, and gets one. |
| Short sums of the other section | 60 | 31 | Likewise 0.51 for 5% loss |
| Long sums of prices | 133 | 133 | Prices are current 5.7 s after a fade of 10 s. |
| Long sums of the other section | 105 | 105 | Whole records are stale for the bursts' share of the time over this speed, which is 3%. |
| Manifests | 52 | 48 | A digest and a byte for each packet |
| Their sums | 41 | 13 | They vouch for prices at 20% loss, and a terminal holds only 0.2 s of packets that wait for one. |
| Keys and prices | 374 | 313 | They air every 15 s. Their 5.6 MB hold 4.7, and the rest is frames' headings, ranges of keys and segments. |
| Their sums | 187 | 94 | 20% loss. A new terminal can use only the short ones for 4 s, and must catch up within half of that. |
| Hot records, windows and models | 132 | 85 | Whole hot records could air every 24 s, and not every 13. |
| Their sums | 33 | 21 | 20% loss |
| The flat disk's sums | 189 | 149 | 5% loss that is not declared |
| Bulk packets' headers | 109 | 109 | |
| The pacer's margin | 17 | 17 | |
| **The flat disk** | **2,836** | **3,220** | Its 182.4 MB hold 180.8. Its letters take 14.10 bytes a text, and their entropy is 14.09. |

| The cache, MB | Now | Least |
|---|---|---|
| Pages of the flat disk | 49.4 | 52 |
| Keys and prices | 5.6 | 4.7 |
| The repair windows: 17 s of prices, and 6.6 s of the rest | 4.7 | 4.6 |
| Older reports, cut to the chunks that cached pages need | 1.3 | 0.4 |
| Frames' headings in their rows, and the pages' tables | 1.7 | 1.2 |
| Reception, models and reads | 1.3 | 1.1 |

**With no margin anywhere, the wait would be 40 s.** A code with no margin never catches up, so about 44 s is what these promises allow. No single row is worth more than 1.5 s,
and we took none of them on the usual link. The waste was on other links and markets.

## What each change gained

| Change | Case | Median | Worst | Reads |
|---|---|---|---|---|
| Before | `memo`, 10% loss | 54.5 | 55.1 | 41 |
| The other section's window and long sums follow the declared bursts, and not the steady loss. | | 52.9 | 53.4 | 41 |
| A seal that vouches for rows gets no more spares than rows would. | | 52.2 | 53.0 | 41 |
| The same on 30 terminals. The p99 is 53.0. | | 52.4 | 53.5 | 208 |
| Before | `memo`, bursts of 200 ms | 61.5 | 64.7 | 41 |
| Four in five of the flat disk's short sums are left out. | | 58.4 | 60.5 | 41 |
| The same on 40 terminals. The p99 is 60.8, and no read lost a turn. | | 58.4 | 68.5 | 282 |
| Before | `memo-ragged`, the usual link | 57.2 | 58.1 | 10 |
| Numbers are differences even beside a text that airs whole. | | 55.3 | 55.6 | 10 |

At full size, with 11 reads on two terminals, the median and the worst at 10% loss fell from 55.0 and 55.1 s to 52.9 and 53.1. The gaps rose from 531 to 730.
In bursts they fell from 62.1 and 62.6 s to 58.9 and 59.6. Prices from power-on took 15.2 to 15.3 s at the median throughout.

**Steady loss is no reason to mend long fades.** One number sized all the protection of whole records. At 10% it gave their reports a window of 13.7 s and a speed of 0.29, which mend a fade of 4 s.
The pages' sums mend 0.2 s there, and the reports' short sums bear the steady loss by themselves. The window is now that of the usual link, which leaves 3 MB more for pages, and the speed is the usual one after the loss.
That costs two things. A fade of 1.3 to 4 s on such a link now costs a watch of whole records a turn, unless bursts are declared too. And six terminals opened 260 gaps where they had opened 189, since fewer long sums come with each block.

**A short sum mends nothing of a long burst.** The format makes every fourth regular sum short, and we had taken that to fix the mix. But a manifest lists the sums that air, and a terminal takes any other for lost.
With bursts of 200 ms, the flat disk has 0.267 sums for each row where it had 0.333, and the same 0.25 long ones. Such a link no longer bears a steady 20% that nobody has declared, which was never promised.
A feed that has declared no bursts keeps every sum, and so does a market near the cache.

**A number's two values are longer than their difference.** Beside a text that airs whole, a number took its shorter form, since its record is named among the old values anyway.
But its own old value then aired too, in a stream with a sum for every four rows. On `memo-ragged` old values fell from 468 to 339 kB/s, and reports rose from 488 to 521.
`registry` and `market` take the same bytes as before.

## Other markets

These are the median and the worst wait for whole records, before and after all four changes. Each sender declares its cell's weather. The first row has 148 reads, and the others 4 to 12.

| Case | Before | After |
|---|---|---|
| `memo`, 20% loss | 68.0, and some open after 140 | 65.0, 120 |
| `brief`, the usual link | 44.2, 44.4 | The same |
| `brief`, 10% loss | 51.0, 51.2 | 49.5, 49.9 |
| `brief`, bursts of 200 ms | 57.8, 58.0 | 54.5, 54.9 |
| `memo` at a fiftieth of the size, 10% loss | 76.0, 83.8 | 73.5, 84.1 |
| The same, bursts of 200 ms | 64.9, 74.1 | 57.1, 67.7 |
| `wide` at a tenth of the size, 20% loss, from power-on | 48.6, 49.0 | 49.1, 51.1 |
| The same, bursts of 200 ms | 28.4, 31.2 | The same |

`wide` is 1% slower at 20% loss. Cheaper seals move a few more of its reports into rows, which may take 15% more air than seals.

At a declared 20%, one terminal of 24 lost a turn after the changes, and two before. Its backlog grew to about a fifth of its cache, and pages stayed lost. Rows lost at random would not do that.
We suppose that it lost manifests, whose sums reach over only a few at this size. We did not trace it, or play it at full size.

## What failed

In bursts of 200 ms, the other section's reports have one and a half short sums in a block. With one, 282 reads took 57.8 s at the median, in place of 58.4.
But the p99 rose from 60.8 to 62.7 s, and there were a ninth more gaps. That is the commit "Try fewer short sums of reports in long bursts".

## What was weighed and left

These are by arithmetic, on the usual link.

| Option | Gain | Why not |
|---|---|---|
| `price_period_s` of 30, which is a setting | 4 s, measured [before](declared-link.md) | A valuation from power-on takes twice as long. |
| A quarter of sums for prices | 1.0 s | The first 4 s after power-on at 20% loss take 8 s to solve, and a terminal keeps them for 3. |
| Repair of prices at a speed of 1 | 1.0 s | They would be stale for 10 s after a fade of 10. |
| Whole hot records every 24 s | 0.75 s | Their 13 s from power-on is a known issue already. |
| Short sums of prices in every second block | 0.5 s | That is less than 20% loss takes. |
| Two copies of a seal | 0.35 s | See the table. |
| Slices of 64 rows | 0.3 s | Past what the sums bear, the turns that a read needs grow exponentially with a frame's packets. |
| One sum for each pair of manifests | 0.25 s | At 20% loss, packets would be dropped while they wait for theirs. |
| Old values in a stream of their own, with the flat disk's sums | 1.5 s, on `memo-ragged` alone | Their frames have the old values of keys too, which snapshots of prices need at 20% loss. |
| Cutting old reports more often | 0.3 s | It takes the terminal's processor time. |

## Wrong guesses

- That the encoder had slack. The texts of `memo` are at their entropy, and its prices are within 5% of theirs, which is mostly what their segments take.
- That the sums of prices could give a new terminal the pages from before it listened, and so allow a longer period. The oldest of those rows are in too few sums, and every equation has them.

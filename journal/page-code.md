# An erasure code over the pages

**The problem.** In 0.2.0 pages aired in blocks of 254 packets, interleaved over 0.3 s. A burst of loss of over 40 ms ruined them, and one
lost page cost a read a whole turn of its disk. On `brief` the p99 for 500 whole records was 57 s under even loss, and 239 s when the same
1% came in bursts of 20 ms. The blocks in flight also took about 2 MB of a terminal's cache.

## The design

Frames lie end to end in three lanes, cut into rows of one packet. About a tenth of the packets are random sums of recent rows, as in
[the reports' repair](repair.md), with the same solver. A window of 12 s is 30 MB, so a terminal keeps no copy of it. It keeps a checksum
for each row and 8 bytes for each page, and writes a row again from its cache when a sum needs it. A page that has been evicted or recoded
fails the checksum and becomes one more unknown, so the cache's policy owes the code nothing.

| Choice | Why |
|---|---|
| A signed manifest goes before each run of about 230 packets | A row is checked and used as it comes. Only vouched rows and sums enter an equation. Digests in the report blocks would have made every lost report cost its pages too. Manifests take 2.5% of the channel. |
| Three sums in four reach back 2 s, and the fourth 12 s | A sum that starts before power-on or a long fade is of no use. Both kinds have the same classes, so they are solved together. |
| The short sums' starts are foretold | A terminal can add them up as their rows pass, in one row of memory each. |
| Old values, hot records and models have a lane with a window of about 0.3 MB | No cache holds them as they aired, so terminals keep a copy. |
| Report blocks name the digest of the one before | One signature check does for a drain. |

## What failed

| Try | Result |
|---|---|
| Sums of about 8%, half of them short, with 2 MB for solving | It collapsed at a steady 5% loss: 147 s on `registry` at full size. The backlog from power-on outgrew its memory. Each row that was dropped spoilt the long sums for a whole window, and the short ones alone could not keep up. |
| The same with three in four short, and up to a sixth of the cache | `registry` waited 10 s at 5%, but 55 s at 7%, and `wide` 19 s at 5%. The sums are now about 10%. |
| The cache as the only memory | A terminal with far less cache than the feed expects had no repair at all. Foretold sums were added for it. |
| Writing rows again for every loss | A receiver took 3.9% of a core where it had taken 2.7%, on real processes. Half of the foretold sums now always run. |
| That change, at first | It gave a wrong answer on the grid. A manifest that ended late at power-on foretold sums over rows that had never been taken. A solved row has no check of its own: it is right only if the bookkeeping is. |
| Padding a lane's row once the lane was idle | A trickle of tiny frames kept a row open for many seconds. A row now ends half a run after it began. |
| Repair for reports at a speed of 0.14, not 0.08 | `sealed` still never ended at 7% loss or in bursts of 200 ms, and took 4 s longer in clear sky. |

## Figures

These are p99 waits in seconds for 500 whole records on [the grid](grid.md), in simulated time. Each is one short run on a busy machine, with
one or two terminals and 40 to 60 reads, at scale 0.25. So compare a row's cells with each other, and not with figures at full size.

| | 1% loss | Bursts of 20 ms | 5% loss | 7% loss |
|---|---|---|---|---|
| `wide` | 0.04 | | 0.05 | **39** |
| `registry` | 15.6 | 16.3 | 15.7 | 16.4 |
| `sealed` | 156 | 156 | 160 | **Never** |

The reports' window now reaches over the ring where the market does not fit, up to a quarter of the cache, and has at most 32 classes.
That took `sealed` at 5% loss from 211 s to 160 s. In a burst of updates the window may double.

## The whole turn in clear sky

When this code landed, `wide` at 30,000 updates a second went from 0.46 s to 20.6, `wide` in 60 MB from 1.5 s to 20, and `market` in a burst from 3.2 s to 21.
We blamed the code: pages that snapshots had refused, pages that had been recoded, and sums that were not kept running. All three guesses were wrong.
Counting showed that only two rows in a run were never solved, and that no page came too late for the ring.

The fault was in eviction, which started at the next page of the disk's *first* group. When that group's frame was lost, the other groups' frames of
the same page still came, and were evicted at once, a whole turn before their next airing. Blocks had hidden this, since they gave out many pages at a time.
Eviction now starts beyond the furthest group. With that, the three cells wait 0.53, 1.7 and 2.8 s.

The simulation then found two more faults. A forged shard could make a false block that was held for its signature, and the true block's packets
were dropped meanwhile. They are now kept until the check. And a small cache could hold a large unfinished frame in each lane. Dropping every
such frame starved small caches, so only frames of over 32 kB go, and the sender ends their last row at once.

## The solver's memory

At 7% loss the equations evicted pages from `market`, which fits easily. These are p99 seconds on the grid, one run each.

| The solver is held to its least memory | `market` | `wide` | `wide` in 60 MB |
|---|---|---|---|
| Never | 26 | 7.3 and 8.1 | 4.9 |
| Whenever every page is held | Not run | 6.4 | Not run |
| Whenever a cache that should fit is full | 0.031 | 66 | 78 |
| When the cache is full and every page is held, which we kept (e88e156) | 0.054 | 7.3 | Not run |

## What is left

- **A fade of 0.5 s inside a burst of updates still costs a turn:** 24 s on `market`.
- **Heavy loss on a market that only just fits is far worse than in 0.2.0.** At 7%, `wide` waits 7.3 s against 0.11, and in bursts of 200 ms
  19 s against 0.28. [The grid](grid.md#release-030) has every cell. In 0.2.0 a page that missed its airing stayed current by its log. Now it holds
  the ring back until it is recoded, pages are evicted meanwhile, and an evicted page that is then lost costs a turn. That is by reading.
- **A report block is still lost whole.** At 7% loss a tenth or more of `sealed`'s blocks are, which repair cannot make up. Each block could
  carry the digests of the last one's packets, for about 1% of the reports' air. That was not built.
- **Blocks interleaved over some seconds were not built,** so the two designs have not been compared on the shipped cores.
- A burst is mended up to about 0.3 s, by arithmetic. On the grid, bursts of 200 ms every 5 s already cost turns.

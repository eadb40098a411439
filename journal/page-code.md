# An erasure code over the pages

**The problem.** In 0.2.0 pages aired in blocks of 254 packets, interleaved over 0.3 s. A burst of loss of over 40 ms ruined them, and one
lost page cost a read a whole turn of its disk. On `brief` the p99 for 500 whole records was 57 s under even loss, and 239 s when the same
1% came in bursts of 20 ms. The blocks in flight also took about 2 MB of a terminal's cache.

## The design

Frames lie end to end in three lanes, cut into rows of one packet. After every eighth to tenth row goes a random sum of recent rows, as in
[the reports' repair](repair.md), with the same solver. A window is up to 30 MB, so a terminal keeps no copy of it. It keeps 4 bytes
for each row and 8 for each page, and writes a row again from its cache when a sum needs it. A page that has been evicted or recoded
fails its check and becomes one more unknown, so the cache's policy owes the code nothing.

| Choice | Why |
|---|---|
| A signed manifest goes before each run of about 320 packets, and its parity after | A row is checked and used as it comes, and a burst spoils no row that it does not take. Manifests take 2.8% of the channel. |
| Each row's check is solved with it | See [below](#a-solved-row-is-checked). |
| Three sums in four take the whole window, and old rows thinly | The longest burst that is mended is the sums' share times their mean reach. A sum has about 260 rows, where a dense one had 2,600. |
| The fourth takes 200 rows of its class | It mends the usual loss at once, and just after power-on. Terminals add these up as rows pass, at five multiplications a row. |
| Sums come at regular places | A terminal knows any sum's rows beforehand, even across lost manifests. It keeps running sums of old values and hot records, and of pages if its cache is smaller than the feed expects. |
| A market that fits gets 11% of sums over 8 s, and one far beyond the cache 9% over up to 16 s | See [steady loss against bursts](#steady-loss-against-bursts). |

## The first version, and why its pages stayed lost

The first version (up to 8dc11a0) had dense sums. Three in four reached back 2 s, and their starts were foretold. It was worse than 0.2.0 in
three cells. Guesses about it had been wrong before, so this time we counted, in each lane of each terminal, at full size.

| Cell | Lost rows of the wanted pages that were solved | What else the counts showed |
|---|---|---|
| `brief`, mostly bursts (102 s) | All, but for one burst at power-on | **The page code was not the cause.** One gap in the reports was not repaired, and the four slowest reads were all of one terminal. |
| `sealed` at 5% (205 s) | Over 99%, and the rest at power-on or still in hand | Five gaps in the reports were not repaired. |
| `sealed`, mostly bursts (225 s) | 83 to 94% | Some bursts of about 300 rows were lost whole, and one gap was not repaired. |
| `brief` and `registry`, bursts of 200 ms | 10 to 12% | The sums' mean reach was 4.5 s, so they could mend 0.43 s. Bursts are exponential, and lost manifests added about 70 ms to each. |
| `wide`, bursts of 200 ms | 12 to 45% | A full cache dropped its equations before things that it did not need. |
| Old values and hot records on `brief`, mostly bursts | 55 to 60% | Their window was a copy of 229 rows, or 0.4 s. |

So 4% of loss against 10% of sums is not the easy case that it seems. A model of coefficients alone gives the ideal. With every sum over 12 s
and memory unbounded, 15% of reads of 53 s still meet a burst that is past mending. **No code of this size keeps p99 to one turn in
that weather,** and two turns is what can be had.

| The model, with 10% of sums over 12 s unless stated | Reads of 53 s that lose a turn in bursts of 200 ms | p99 added by `brief`'s bursts | Catching up with 7% loss | Rows added for it each second at 1% loss |
|---|---|---|---|---|
| The first version, in 16 classes | 80% | 1.3 s | 15 s | 13,000 |
| All sums long | 15% | 1.2 s | 41 s | 35,000 |
| The same, thinned, in 4 classes | 17% | 1.1 s | 30 s | 5,900 |
| Three in four long | 37% | 1.3 s | 24 s | 4,400 |
| The same with 9% of sums | 54% | 1.6 to 1.9 s | 33 s | 4,400 |
| The same, if no manifest is ever lost | 41% | 1.0 s | | |
| 6.5% of sums | 82% | 3.4 s | Never | 4,300 |
| Blocks over 4 s, 9% of parity | 92% | A turn in 1.3% of reads, and 3.4 s at even loss | 100% of reads lose a turn | 12,000 |

**There is little air to give back.** At 6.5% of sums a read of `brief` would be about 1.5 s quicker in even loss, and as much slower in its own bursts,
and 7% loss would cost several turns. Longer runs would save 0.5% of the air, but their manifests' loss cost more than that in the model.

## A solved row is checked

A solved row used to be right only if the bookkeeping was, and once it was not: a manifest that ended late at power-on foretold sums over rows
that had never been taken, and the grid got a wrong answer. A lost row's digest is no help, since a burst takes its manifest too.

Now each row has a check of 4 bytes, which is a hash of its CRC and its number. It never airs, but sums take it as a part of the row, and a manifest signs that part of each sum.
Solving for a row so yields the check that the sender had. It need not resist an attacker, who has no way into an equation. It costs 0.06% of the air.
The simulation and the fuzzer fail if any row is refused, so that the check cannot hide a fault.

## Steady loss against bursts

After power-on or a long fade, sums that reach back before it are of no use. Those are exactly as many as the longest burst that is mended. So a terminal
needs that capacity divided by (sums − loss) to catch up, and keeps the rows around every hole meanwhile.

We first gave every market 9% of sums over 12 s. At 7% loss `wide` then held 12 to 15 MB for 25 s, evicted pages for it, and waited 2.4 s in one run and 23 s in another.
Air costs a read only the part of a turn that it waits for, and a lost page costs all of it. So the more of a market fits, the more sums it gets, and the shorter they are.
That lengthens `wide`'s turn by about 2%, which its wait from power-on pays.

## Figures, and the rival

The rival is blocks interleaved over 4 s (fb51efe). It has the same share of parity, the same manifests and the same solver, and it too uses the cache as its memory,
so the grid compares the codes alone. Its parity follows each span. It is about 50 lines shorter, and did not get the tuning that the sliding code did.

These are p99 seconds for 500 whole records on [the grid](grid.md), at full size, with three terminals and 300 reads. Each is one run, and one unmended burst decides a cell.
Other work landed between the first version and the last two columns, on the reports' repair and the cache above all, so not every gain is this code's.
The two designs were measured side by side, about 0b054c6. "Now" and `sealed` have the later changes below, and a cache that sheds the solver's backlog before it evicts a page.
Without that last change, `wide` at 7% waited 33 s in one run.

| Cell | 0.2.0 | First version | Sliding | Blocks over 4 s |
|---|---|---|---|---|
| `wide`, clear | 0.065 | 0.032 | 0.031, now 0.026 | 21 |
| ... bursts of 200 ms | 0.28 | 19 | 2.8, now 0.12 | 0.30 |
| ... 7% loss | 0.11 | 6.0 | 4.4, now 0.027 | 45 |
| `wide` in 60 MB, clear | 4.1 | 1.7 | 1.4, now 1.6 | 6.7 |
| ... mostly bursts | 7.5 | 2.2 | 1.3, now 2.3 | 5.5 |
| ... bursts of 200 ms | 20 | 42 | 21, now 6.5 | 18 |
| ... 7% loss | 7.1 | 4.9 | 3.4, now 3.7 | 7.7 |
| `registry`, clear | 15 | 10 | 10.2 | 13.8 |
| ... mostly bursts | | 11 | 10.3 | 14.1 |
| ... bursts of 200 ms | | 65 | 37 | 55 |
| ... 7% loss | | 14 | 11.5 | 62 |
| `brief`, clear | 57 | 53 | 51.5 | 55.5 |
| ... mostly bursts | 169 | 102 | 51.6 | 56.1 |
| ... bursts of 200 ms | 235 | 200 | 133 | 125 |
| ... 7% loss | 138 | 59 | 52.3 | 192 |
| `sealed`: clear, mostly bursts | 194, never | 150, 225 | 150, 152 | Not run |
| ... 5% loss, 7% | Never | 205, never | 155, 166 | Not run |

On real processes `brief` waited 51.5 s at the median and 56.3 s at worst, over 70 reads on 12 terminals (0b054c6). The first version had waited 69 to 143 s.

We kept the sliding code. With blocks, some wanted page is nearly always lost in the last span, so every read beyond the cache waits a span longer. They also fail at 7%. They were ahead in bursts of 200 ms on three markets of four, by little on two.
On `registry`, spans of 2 s gave 12, 12, 38 and 37 s in the table's four weathers, and spans of 8 s gave 20, 20, 43 and 42. We did not trace the rival's 21 s on `wide` in clear sky, and it may be a fault of ours.

Three later changes each mended a loss that the long sums had brought.

| Fault | Change | Gain |
|---|---|---|
| In a burst of updates, a terminal recodes pages about 3 s after they air, so no long sum could be used. | The window is 1 s while updates surge. | `wide/burst/clear` from 23 to 0.2 s |
| `sealed`'s cache keeps little more than the window, and a snapshot has it refuse the keys in the same lane. | It keeps all of that lane's sums running, in about 2 MB. | From 313, 318 and never to 152, 155 and 166 s |
| A cache of 256 kB that was 1 kB over gave up a hole that was about to be mended, and the running sums with it. | Old values' sums go first, and one at a time. | Of a test's 96 snapshots over 12 seeds, 1 aborts where about 10 had. The first version lost none of 64. |

## What failed

| Try | Result |
|---|---|
| Dense sums of about 8%, half of them short, with 2 MB for solving | It collapsed at a steady 5% loss: 147 s on `registry`. The backlog from power-on outgrew its memory. |
| The cache as the only memory | A terminal with far less cache than the feed expects had no repair at all. |
| Running sums as the only memory | Not built. They would take 3 MB of every cache, and 20 multiplications for every row. |
| Thinning the short sums too | They covered the first second after power-on so poorly that its losses were never mended. |
| A reach that follows a lane's rate closely | Each change spoilt the running sums, so old values had none. It now follows in steps of 1.8. |
| A sum in each run for a slow lane of old values | More running sums took more of a small cache than quicker mending gave back. |
| Padding a lane's row once the lane was idle | A trickle of tiny frames kept a row open for many seconds. A row now ends half a run after it began. |
| Never letting the solver evict pages from a market that fits | With the first version, `wide` waited 66 s at 7% loss, against 7.3. |

When the first version landed, three cells in clear sky went from a second or two to a whole turn. We blamed snapshots, recoding and running sums, all wrongly.
Eviction started at the next page of the disk's *first* group, so when that group's frame was lost, the other groups' frames of the same page were evicted
as they came. Eviction now starts beyond the furthest group.

## What is left

- **The range** is steady loss up to about 7%, and bursts of about 0.6 to 0.8 s in all within a window. Past that, lost pages cost further turns.
  Bursts of 200 ms on average go past it now and then. In them `sealed` never ended when last run (0b054c6), and in a storm `brief` still does not.
- **From power-on, `wide` takes 23 s, where it took 21.** Its sums and manifests take about 2% more of the air.
- **Until one window has passed since power-on, only the short sums work,** and they bear about 2% of loss. At 7%, whole records from power-on took 45 s on `registry` and 39 s on `wide`.
  In two runs of `registry` and `brief` in clear sky, one terminal's watchlist took 14 and 17 s from power-on, against 4 and 6. We did not find why.
- **A fade inside a burst of updates still costs a turn:** 24 s on `wide` for 0.25 s.
- **The processor time was not measured apart** from the other changes to reception.

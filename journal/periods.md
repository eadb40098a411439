# Periods that follow from the data and the air

[disks.md](disks.md) describes 0.1.0's schedule. Its periods were targets, written in as constants, and the sender repeated the
terminal's heap arithmetic. Prices took 16 s from power-on, and on 350 MB the cycle reached 880 s.

## One cost, searched four times a second

The beacon now gives a byte budget and an order in which to keep pages. The schedule minimises

    20 x a warm terminal's first read + 1.3 x prices from power-on + whole records from power-on

over three numbers: the first group's period, the slowest period, and how much faster busy groups turn. The 20 is a setting. A wait
from power-on beyond the 60 s of warm-up counts as a first read's. The cost has cliffs, where a market stops fitting, so the
search is a grid and not a descent.

Figures are from the shipped broadcaster and core in simulated time (`kestrel-lab record` and `replay`), at full size.

| Workload | Periods chosen |
|---|---|
| `market` | Keys and prices 6.7 s, the rest 21 s |
| `wide` | Keys and prices 13 to 16 s, the rest 21 to 24 s |
| `registry` | First reads waited 14 s. Before its text was coded more tightly, 18 s. |
| `sealed` | Whole records waited 193 s. One flat disk in the same air would take 184. |

The simulated tools came of need. With the machine shared, a real sender reached 70% of its rate, and the runs said nothing about the plan.

## What the first version got wrong

| Symptom | Cause | Cure |
|---|---|---|
| `wide` did not fit, though a fitting plan existed | The grid's first step is a factor of two, and such plans are a sliver | A second search, from the plan that needs least memory |
| Every tight market lost an eighth of its air | The fringe, below | Fewer and smaller steps |
| `sealed` announced 300 s in its second turn | The first plan knows of no reports, so pages were placed for a turn of half the length. Air then lay idle, and they fell due together. | Guessed places scale with the plan, and no air is idle while a page could go |
| `sealed` waited 227 s | Keys must come before an uncached page is of use, so their period counts. The first group shared it, and 11% of the data took 25% of the pages' air. | Keys may have a disk of their own: 193 s |
| At 64 kbit/s no page ever arrived | A 1,500-byte packet came every 7 s, and blocks expired. Each small report had two packets of parity. | 576-byte packets and one of parity: pages get 16% of the air used |

The third took three tries. We blamed the announced stretch, and then the rule that a page keeps its old period until it has aired.
Both were wrong as well, but neither was the cause. The announced 175 s that we were trying to keep was itself false: it was the
plan's 219 s, times the 0.8 of a sender that was idling.

At 64 kbit/s with 30 updates a second, a 1 MB market turns in 1,234 s against 1,268 announced. Reports and their parity still take 40%,
because a block leaves every 300 ms whatever the rate. A longer hold would need longer deadlines in monitors and terminals.

## The fringe

A terminal with a little less memory than the plan lacks the last pages in the order. So those turn faster, at 1.5, 3.75 and 9.4 s, as
deep as 3% of the air allows for each. It costs nothing while the plan has room to spare. The first try had 5% and steps of two. That
took 12% of the air from the markets that could least afford it. A terminal that is over 0.9 MB short, after it has given up half of its repair
window, waits a whole turn. So there is still a cliff, about 3% below the planned cache.

## A margin, where the market does not fit

Plotting the wait against the cache showed medians on a smooth curve, and tails far above it. Gusts made logs a megabyte larger than
planned, the terminal evicted past the fringe, and those pages took a slow turn to return. So a plan that does not fit now leaves room for
6 s of changes, up to 3% of the cache. On `wide`, with about 50 reads a point:

| Cache, MB | Median, worst: no margin | With it |
|---|---|---|
| 32 | 13.3, 13.6 s | 13.5, 13.8 s |
| 40 | 11.5, 26.6 s | 11.7, 12.0 s |
| 48 | 8.3, 14.4 s | 8.7, 9.0 s |
| 54 | 6.1, 14.1 s | 6.6, 6.9 s |
| 60 | 3.0, 16.0 s | 3.8, 4.2 s |

The step from 62 MB to 60 is still from 0.07 s to 4. A deficit of 2 MB becomes 3.7 with the margin, and the cached disks need most of the air
to keep their logs short.

## Repair's window against the fit

If the market fits only with a shorter window, the schedule shortens it, to 60% at the least. An edit that has left the ring is kept only
until its page comes round, so a window of half the period needs least memory: about a quarter less. For a market that cannot fit, the
window stays whole. Shortening it there would take a second or two off each first read, and make every fade of 12 s cost a whole turn.

# Sizing a feed before it exists

## The problem

The same file waited 0.05 s in one cache and 12.7 s in another, and `create`, `status` and the alerts said the same for both.

## The options

| Option | For | Against |
|---|---|---|
| Call `plan_air` with estimates of its inputs | At once | Its inputs are most of the work: coded sizes, reports, parity, repair, old values and the blocks in flight. Estimating them is a second model, which every change to the air would outdate. Not built. |
| **Run a `Broadcaster` for some seconds of simulated time, and read its status** | One model, and the running feed shows the same figures | It trains the real models, so it takes as long as a server's start. |
| Play terminals too, as the grid does | Gives distributions | Minutes at full size. Not built. |

## What was measured

Each cell is the plan's figure and then the grid's, in seconds, at full size with 20,000 updates a second and 1% loss, on a busy machine.
The plan had the workload's first 12 s of updates as its sample. The grid ran once, at 7e93008, as
`grid NAME/steady/clear --seconds 30 --reads 500 --terminals 4 --snapshots 10`.

| Workload | Headroom | First read of whole records: plan, p50, p99 | Prices from power-on | Whole records from power-on | Cycle |
|---|---|---|---|---|---|
| `wide` | 2.2 MB | 0, 0.021, 0.035 | 16.3, 16.0 | 21.1, 21.1 | 22.6, 23.5 |
| `registry` | -23.7 MB | 9.4, 9.5, 10.7 | | 31.1, 30.6 | 33.9, 33.5 |
| `brief` | -151.9 MB | 47.8, 53.2, **71.4** | 13.6, 14.2 | 66.2, 72.4 | 73.3, 81.1 |

`brief`'s p99 is outside the quarter. It is a whole turn, and was 48.7 s before the sliding code. The plan does not count on a page being lost for good.
On real processes, with 6 MB in a cache of 4 MB, the plan said 5.7 s and 12.3 s from power-on, and the bench's medians were 6.3 s and 12.1 s.

Made-up updates gave `wide` 4.7 MB of headroom where its sample gave 1.8, since their changes take 0.7 Mbit/s and not 1.8.
A plan takes 25 to 60 s at full size. `create` took 66 s on `registry` where an earlier build without the forecast took 26.

## What went wrong

- A short sample cannot simply be played again, since the second time changes nothing. Undoing it backwards failed too: at each turn, an
  update and its undoing fall in one version and cancel, and a load that just passed the link was said to fit. It is now undone in its own order.
- The cache that holds a market is not the present cache plus the shortfall, because repair and the blocks in flight take more of a larger
  one. The broadcaster is given each candidate and asked again.
- Ten seconds are too few for updates to fill the hot disk, so `brief` came out 5% too quick. The broadcaster is now given scattered keys for it.

## What it does not know

Made-up updates move only the first group's numbers. The forecast has no fades, no bursts of updates and no reads that follow keys, and
it sees ten seconds of updates, while pages can grow over a day. The running feed's `headroom_bytes` and its alerts cover that last case.

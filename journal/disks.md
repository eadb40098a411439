# Which disks there are, and how fast they turn

This is 0.1.0's schedule. [periods.md](periods.md) has what replaced it.

Figures marked "cores" come from driving the shipped broadcaster and terminal in one process, in simulated time, on
full-size `market` with 1% loss. That harness was throwaway and checked no values. It is exact about air and bytes.

## The broadcaster must know what the cache holds

A read of 500 keys waits for the slowest disk that it touches. If a terminal lacks even 0.01% of the pages that the
schedule has put on a slow disk, 5% of its reads wait 43 s, and that is the p99. So "the schedule counts on the cache"
has to be exact, with no word from the terminal.

The broadcaster therefore runs the terminal's own log code on every change and adds up the same heap sizes. Both ends
keep pages in one order, which the beacon gives. The boundary retreats at once, and advances only over pages that have
aired since terminals had room for them. Terminals keep more than the boundary when they can, which is the margin:
about 700 pages, or 2 MB.

## Periods

| Try | Result (cores) |
|---|---|
| Two kept disks, for prices and for the rest, scaled together when air is spare | When `market` fits, static pages aired every 17.6 s for nothing. Worse, on paper a market that nearly fits has two stable states, because slow disks mean long logs, and long logs are then what does not fit. |
| A period for each group: the square root of 2 x bytes x wait / log rate, capped by the power-on targets | One state. The busy group gets the spare air. Chosen. |

That formula is where a faster kept disk costs the unkept disk as much in air as it saves it in log bytes.

| Cache for `market` | First read of whole records |
|---|---|
| 64 MB | At once |
| 60 MB | 2.8 s |
| 58 MB | 3.6 s |
| 42 MB | 8.3 s |
| 31 MB | 10.9 s |

A wrong guess: when the targets cannot all be met, we first let the kept disks slow to 120 s, since power-on ranks below
the main number. But a terminal is not at full speed until it has heard every kept page, so for its first two minutes
every read waited for that disk. The cap is now 56 s.

Pages air in bit-reversed order. A page then keeps its place in the turn as pages come and go, and a standby finds its
place from any page that it overhears. Without that a takeover could double a wait. The order is now over runs of
neighbours, not single pages, for the terminal's sake: see [page-logs.md](page-logs.md).

## What the air is spent on

`market` in 31 MB, KB a second (cores):

| Use | Before | Tried | Wait |
|---|---|---|---|
| Reports with parity | 490 | 392, with a report every 40 ms instead of 25 | 10.9 to 10.6 s |
| History | 220 | 110 | 10.6 to 10.1 s, but a pinned step took 45 s instead of 20 |
| Page overheads | | 208 records a page instead of 160 | 10.6 to 10.2 s |

The first is kept, and applies only while first reads wait more than 16 s. The other two are not: one leaves
snapshots close to aborting, and the other makes every whole-record read decode 30% more and pages split sooner.

## Coded caching, not built

A warm terminal gains nothing from hearing a page that it holds, and the kept disks take up to half of the page air. If
a kept page A aired as A xor C, with C unkept, a warm terminal would get C from it and a cold one would get A. On paper
that frees the air of every static kept page.

It needs equal bytes at both ends, and C changes between airings. So C would be frozen for two turns and carry a patch,
and a cold terminal would hold C until its partner came. For a market of 84 MB that worked out at 11% off the wait after
the patches, with power-on at three turns, which is right on its 45 s limit. For a market that fits it gains nothing.
We spent the effort on the cache's overheads instead.

## Records that are rewritten whole

On `hostile` the reports take 90% of the air, and a plain disk would turn in about 1,000 s. But each rewrite is an
airing, so the disk only needs the records that have gone longest without one. A linked list by last airing gives
exactly those. The model says 100 x ln(1 + 4.03 / 0.387) = 244 s, and the cores gave 244 s.

Real processes gave a p99 of 395 s, with 6.5% of updates refused. Three servers synced 450 MB checkpoints to one disk at once,
which stalled the log and caused takeovers, and a sender that stood down counted as aired the rows that were still on their way.
Half of all reads need one of those rows. Sending files to the disk as they are written, going back over the last 1.5 s, and
letting reports take 95.5% of the air instead of 94% gave 279 s with 0.8% refused.

## Failures

- The search for the largest block ended at 255 data packets and no parity, because the parity function stops at the
  block's limit. Bulk blocks were lost about once a second, and only a test with a tight cache noticed.
- On a starved machine the sender reached 73% of the link. The disks with deadlines took all of that, and the unkept
  disk, which lived on leftovers, stopped: that is our reading of a cycle of 116 s, measured with 40 s announced. It is now owed half its
  planned rate, and the plan uses the air that is really reached.

# When a terminal recodes its pages

This supersedes the rule for recoding in [flat-disks.md](flat-disks.md).

## The problem

A cached page is brought up to date from the ring, so the ring reaches back to the oldest page. Coding that page afresh lets the ring go.
The first rule recoded only when the ring, with half a turn of reports at the present rate, was a quarter the size of the pages. It was meant to
spare steady `wide` the processor time. We printed a terminal's memory by its parts once a second, and saw what else it did:

- After a burst, recoding stopped with the burst's reports still in the ring. The ring then grew for a whole turn, and so did the hole in the pages:
  on `wide` from none to 900 of 9,600, ten seconds after the burst had ended.
- On `wide` at 30,000 updates a second the cache lacked 0.3 MB, and the ring had 2.4 MB that recoding could have freed. It never began.
- A paused snapshot kept both the ring since its version and all the old values, and stopped recoding too.

## The rule now

Recode when the cache will soon lack room for pages, and recoding would make up at least a quarter of what it would still lack.

| Choice | Why |
|---|---|
| The gain is what the ring would hold with no recoding, less the repair window | With the ring as it stands, the rule would settle just at its threshold. Every busy page is recoded once a turn however little that frees, so that is the whole cost for no gain. |
| It looks 4 s ahead, by how much faster reports come now than they did over the last cycle | In a burst's first pass the oldest pages free only thin reports. In later passes they free as much as comes, and need no lead. |
| The section with the most to free goes first | The first section used to take both of the recoder's places. |
| Each group has its own chunks of memory | Recoding a busy group left holes between the pages of a quiet one, up to 2.2 MB. |
| A snapshot's ring and pages go before any page is evicted, if old values cover it | It needs only one of the two. |

## Figures

These are the median and p99 waits in seconds for 500 whole records on [the grid](grid.md), at full size, with one terminal and about 30 such
reads in one run. Nothing else changed between the two columns.

| | Before (8dc11a0) | After (3d56c97) |
|---|---|---|
| `wide` at 30,000 a second | 0.025, 0.56 | 0.022, 0.031 |
| `market` in a burst | 0.84, 2.1 | 0.023, 0.60 |
| `wide` in a burst | 1.2, 2.7 | 0.025, 2.2 |
| `wide` in 60 MB | 1.1, 1.4 | 0.97, 1.4 |
| `wide` in bursts of loss of 200 ms | 0.018, 0.72 | 0.018, 0.44 |
| `wide` at 7% loss | 0.027, 2.3 | 0.56, 11 |

The last row is worse. In both runs the solver for lost pages took 3 to 6 MB, which is what evicted pages. [The cure](#the-order-in-which-memory-is-given-up) is below.

On real processes, `burst` with 12 terminals and the servers on 8 cores still waited 6.7 s. The ring is freed in order of time, so a pass over the
pages frees the burst's reports only when it ends. With a third of a core, that took about 15 s, and the cache was full after 4.
The lockstep encoder (3efef20) then took that run to 0.83 s, and a sender that fills the link to 0.54 s, one run each.

**It costs processor time.** On real processes, `wide` at 30,000 updates a second waited 0.034 s where it had waited about 1, and a terminal took
10.8% of a core where it had taken 5.5 to 7.2. The recoder runs only when a core is idle, and the wait ranks above the cost, so we kept that.
The first head start, 0.5 MB with a lead for any rise in the rate, made steady `wide` recode all day, for 2% of a core. It is now half that, and ignores a rise of under a half.

## The order in which memory is given up

It was spread over three functions, and is now one list, in `saving.h`. Two of its places were wrong.

| Fault | How we knew | Change | Gain by itself |
|---|---|---|---|
| A whole cache held the solver only to its usual 1 MB before it evicted. A few pages went, a fifth of those were lost, and solving for them took 6 MB and evicted hundreds more. | The same printout, on `wide` at 7% loss | It first gives up all but an eighth of that. | 10.9 s to 0.030, in runs of 3 and 4 terminals with other small changes to the page code between them |
| Each ring kept a quarter of the cache, so a large watch took a small cache over its limit. | Seed 919 | Each keeps 64 kB. With 32 kB or none, snapshots in a cache of 256 kB did not finish. | The limit holds. |

## Wrong guesses

- **That paused snapshots caused the grid's bad cells.** The printout showed 7 MB of old values, but it was of a terminal that makes only snapshots.
- **That in a burst, pages which are mended late find the ring too short.** We counted, and no page was refused. The pages that cost a turn had been evicted,
  then lost, and never solved for, since the rows around them had been recoded. Shorter sums in a burst mended that.
- **That a cache which has once been whole should never keep a backlog.** By itself it took the listening wait of `wide` in a storm from 11 s to 2.5 at p90. On top of
  the change above it gave 1.5 against 1.4, so it is not in.

## Considered and not built

| Idea | Why not |
|---|---|
| Dropping from old reports the edits of pages that have been evicted or replaced | It would make a partial pass pay. But reports inside the repair window must stay as they aired, and at a burst's end, when the wait is longest, the window had most of the ring. |
| Recoding beyond the cache | On `registry` it would free 1.8 MB of the 20 that are missing, for a recoding of every page in every turn. |
| Thinning only the reports older than the window, in place of steady recoding | About a tenth of their edits are still needed, so it would cost a twentieth of the time. But a ring would then have two tails, one for cached pages and one for snapshots and late pages. It would gain processor time, and little in waiting. |
| Halving the hot disk and slowing the prices' disk to 20 s on `brief` | By arithmetic, first reads would wait 48 s and not 51.5. Prices from power-on would take 20 s and not 14, and a hot watchlist 12 s and not 6. |

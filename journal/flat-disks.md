# Two flat disks, and a terminal that evicts what airs next

This supersedes [periods.md](periods.md), [disks.md](disks.md), [page-logs.md](page-logs.md), and the policy parts of
[report-ring.md](report-ring.md) and [old-versions.md](old-versions.md). The design that it replaced is b12fc83.

## The problem

In 0.2.0 the sender planned the terminals' memory. It chose which pages they were to keep, turned those slowly, and turned the rest
quickly. A terminal that needed a little more than the plan allowed, for a gust of updates or a large watch, evicted a page that was on a
slow disk, and every first read then waited for most of a slow turn. `wide` answered in 0.08 s at 20,000 updates a second and in 14 to 20 s at
30,000. A fringe, a margin and a shortened repair window had each been added to put that off.

## The design

- **Pages air in the order of their numbers**, on a quick disk (keys and the first group) and a flat disk (the rest). Their periods follow the
  square-root rule. The plan is one pure function, `plan_air`, and does not depend on the cache.
- **A terminal keeps every page that airs, and evicts from just ahead of the last page that it heard.** It needs no ages. The prototype evicted
  by version, which breaks as soon as a page is recoded, and its attempt to find missed pages by order left 13 pages waiting for a turn.
- **The sender's place is two page numbers**, which go into every log entry. The ledger of each page's last airing, with its three stacked
  fixes for a plan that changed under pages, is gone. The cycle is the age of the page at the cursor, by a clock that stops in outages.
- **No page logs.** The ring reaches back to the oldest page. At a gap that is given up, a page simply stays at its own version and becomes
  suspect, so the pass over the ring that stalled a terminal for 2 s is gone too.
- **One recoder**, on a thread of the idle scheduling class. A job takes a copy of its pages and shares the ring's chunks, so it never holds the
  core's lock, and a starved job cannot hold up the receiver. Nothing depends on it: without it, pages are evicted.
- **Old values air once**, and the terminal keeps the frames while a snapshot is open. An item needs only the old values of the first version in which
  each field was overwritten, so a lost frame aborts a snapshot only if one of its records changed in that frame.

## What it gained, and what stands in the way

[The grid](grid.md#release-030) has all the cells, and [the manual](measured/performance-0.6.0.md#real-processes) the runs of real processes beside 0.2.0.
Those include the new codecs, the sliding code and [the later rule for recoding](recoding.md), so they are not this design's gain by itself. With the
first rule, `wide` at 30,000 updates a second waited about 1 s on real processes where it had waited 20, and its median rose from 0.04 s to between 0.3 and 0.7.

These are the targets that are still missed at b53d90e. The flat disk's air sets each wait, and of the link's 4,982 kB/s it had about 2,270 on `registry`, 2,590 on `brief` and 2,140 on `sealed`
when we took the budget apart. The floor counts all but the reports.

| Target | Grid, bench | What stands in the way |
|---|---|---|
| `registry`: 8 s | 10.2, 9.7 to 10.3 s | Keys took 680 kB/s, the code over the pages and headers 615, repair 440 and old values 340. The target needs about 600 more, and slowing the keys and repair would give 300. |
| `brief`: 48 s | 57, 52 to 56 s | The same. [Two lower rows](recoding.md#considered-and-not-built) would have to be given up for it. |
| `sealed`: 140 s | 151, 149 s | Reports take 46% of the link, and their ring 28 MB of the cache. |
| `burst`: 1 s, or 5 s with no core to spare | 0.024. On the bench 0.023 and 3.2 s with 5 terminals on 8 cores, and 0.83 to 5.3 s with 12. | A pass over the pages frees the burst's reports only when it ends. On the bench's machines one thread took about 4.5 s for a pass, and the cache has room for about 4 s of the burst. The grid's terminals never ran out. Recoding on two threads was not tried. |
| A fade of 0.5 s inside it: 4 s | 1.5. On the bench 12 to 20 s with 5 terminals, and 25 s with 12. | While a gap is open the ring stands still, and the pass falls behind. Terminals then evicted 230 to 1,400 pages, and one that is lost while evicted can cost a turn. |
| Aborts under 1% | None on `registry` and in 60 MB in steady traffic, of 200 snapshots each | 10 to 27% abort in bursts, and all on `registry` at 30,000 a second, when old values pass [their share](old-values-share.md). |
| Two steps of a snapshot: 30 ms | 27 ms on `market` and 39 on `wide`, on the grid | It is two reads, on the grid's one core. |
| From power-on: prices in 15 s, and `wide` whole in 22 s | 14.8 and 22.9 s on the grid. Prices take 19 s at 30,000 a second. | The sums over the pages take an eighth of their air. |

## What we kept against the plan

**A second airing of old values.** The aim was to delete both the replay and the loop. But a fade takes old values with it, repair brings back only
reports, and beyond the cache there is then no other source. Three fault tests showed it. The options were:

| Option | Cost | Verdict |
|---|---|---|
| Old values inside the reports, so that repair mends them | By arithmetic, 2.6 MB more ring on `wide`, which then does not fit, and 6 MB on `registry` | Not built |
| A repair stream of their own | Every terminal would hold its window, snapshot or none | Not built |
| Air them again only where twice their need fits the cap | Nothing on `wide`, `registry`, `brief` or `sealed`. Up to 5.5% of the air on a lighter feed. | Kept |

So on a busy feed, a snapshot that has to take a record back across a fade aborts. The promise allows that.

**Row disks** stay, for groups that are rewritten whole. **Windows** stay, and so does the suspicion of tracked records, which lets a read in a small cache
keep its records through gaps that come oftener than a turn.

## What it costs

A page that changed after its last airing is no longer cleared by a window after a restart or a long gap. The logs used to bring it forward. It
waits for its airing, as the pages that changed during the gap do anyway.

A snapshot's life is now closer to the wait for a page, since the cycle is no longer set by a slow disk that nobody waited for. With a tiny cache,
waiting first for old keys and then for a turn of pages ran past it. So a pinned read now collects a key's record while it waits to learn whether the key moved.

## Wrong guesses

- **That one cursor could be both the delayed repeat and the loop**, by running a little faster than old values are made and starting again when it
  caught up. Its delay then shrinks to nothing, so both airings fall in one fade, and by the restart they are out of reach. They are two modes now.
- **That one rule could decide all recoding**: recode any run of the oldest pages that frees a quarter of its size in the ring. A gust in the ring's
  tail passes that test, and steady `wide` spent about 3% of a core on it. Pages are now recoded if they missed their airing, or if half a turn of reports at the present
  rate would be a quarter of all the pages.
- **That a cramped terminal could give up both repair windows together.** The quiet section's window was cut because the busy section's ring was
  large, and its gaps were then given up.
- **That a closed page could stay for the snapshots before its closing.** Without logs it never airs again and holds the ring back for ever. It goes at once.
  Its records come from their old values, which are the whole of a removed record.
- A listing had no old values. A record that took a removed record's slot, with a field that was added in between, could then lend that field to a
  snapshot that went by old values alone. A listing now has them.

## Considered and not built

| Idea | Gain, by arithmetic | Why not |
|---|---|---|
| Old values only for edits that are not differences | A third of them on `wide`, which is 4% of the pages' air, and none on `registry` | Under a tenth, and a snapshot would need the ring for its whole life |
| Slowing the quick disk as more of the market is missing | 7% on `registry` | Under a tenth, and it makes the schedule depend on the cache again |
| Thinning reports that have left the repair window | 2 MB on `registry`, and little in a burst, where 85% of the edits are still needed | It is page logs again |

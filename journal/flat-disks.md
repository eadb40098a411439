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

[The grid](grid.md#release-030) has all the cells, and [the manual](../docs/performance.md#real-processes) the runs of real processes beside 0.2.0.
Those include the new codecs and the sliding code, so they are not this design's gain by itself. The cliff is gone: `wide` at 30,000 updates a second waits
about 1 s where it waited 20. Its median rose from 0.04 s to between 0.3 and 0.7, since a cache that is a little short now costs every read a little.

| Target | Grid, bench | What stands in the way |
|---|---|---|
| `wide` at 30,000: 0.5 s | 0.53, 0.9 to 1.2 s | The bench's cycle is 27 to 29 s and the grid's 23.5, probably because its sender shares 8 cores with 12 terminals. A longer turn needs a longer ring. |
| `wide` in 60 MB: 1.5 s | 1.7, 2.1 s | It waited 1.5 s before the sliding code, whose sums and manifests lengthen a turn by about 8%. |
| `registry`: 8 s | 10.5, 13 to 14 s | The floor counts the whole link. The flat disk shares it with the keys, old values, hot records and sums. |
| `brief`: 48 s | 53, 69 to 143 s | The same. A page that the code does not mend costs a further turn, and `brief`'s loss comes in bursts. |
| `sealed`: 140 s | 150 s on the grid | The same shares. |
| `burst`: 1 s | 2.8, about 7 s | A burst's reports outrun the recoder. Decoding became twice as quick, but coding a page still takes 0.14 to 0.27 ms, and we found nothing cheap in it. |
| Aborts under 1% | None in steady clear sky on `registry` and in 60 MB, of 30 snapshots each | A third or more abort in bursts, when old values pass their share. |
| Prices from power-on: 15 s, and 8 on `market` | 16 s on `wide`, 11 on `market` | A quicker disk of prices would take air from the main number. |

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

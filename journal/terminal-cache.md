# How a terminal holds the market

This is 0.1.0's cache. [report-ring.md](report-ring.md) has what replaced it.

The cache must hold 2 million records in 64 MB, take 20,000 changes a second in 2% of a core, and give any 500 prices
in 10 ms. Each megabyte that it wastes adds about a third of a second to the main number, once the market does not fit.

## Pages as they aired, with a log beside each

Updating a compressed page in place means decoding and coding it: about 250 µs, or five cores at this rate. So a page
stays exactly as it aired, changes are appended to a small log, and the page's next airing drops the log. The terminal
almost never encodes. A read decodes the page as far as its row and replays the log for that slot.

The logs cost half a period's changes, 3 to 4 MB on `market`. [price-layout.md](price-layout.md) compares another layout.

Records that reads want are decoded once and then kept current one by one. That also serves pages which are not kept,
hot rows and whole-item rewrites, with one mechanism. All of it is true at a single version, so there is no version on
any item, and a consistent answer is just "every record is in hand".

We considered keeping only the raw reports, which are the most compact log of all (10.7 bytes an update against 17).
They must be kept for a whole period instead of half, and for unkept pages too: 9 MB against 3.3 at a period of 43 s.

## Processor time

One terminal's core replaying recorded air, on a machine with a load average of 60 to 130, so compare only the rows.

| Step | Of a core |
|---|---|
| Fold a log into its page once it passes half the page's size (up to 86e1e48) | 6.7 to 8.0% |
| Merge a log by record instead, prefetch, chain recent reports by page, avoid `realloc` | 2.7 to 3.6% |
| Fold still later, and refresh a page where it lies | 2.5 to 2.8% |
| Huge pages for the heap (not kept: it is the host program's heap) | About a tenth less |

We had expected folding to be rare. With Nasdaq's skew it was 42% of the time, because a hot option chain fills its
page's log within seconds. Those logs are mostly repeats of a few records, so merging shrinks them for a thirtieth of the
cost. Nearly all that remains is cache misses: each change lands on a cold entry and a cold log.

## Memory

At 60.8 MB of cache the heap stood at 68 MB. Page bodies moved at each airing because their size changed by a few
bytes, and logs nibbled the holes. Letting a body keep up to 128 spare bytes took 1.1 MB off that. We had expected
5 MB: the rest is holes among the logs, and tables that are reserved but untouched.

## Three ways to lose the pages that the schedule counts on

Evicting one kept page costs the next reads a turn of a slow disk, so each of these wrecked the p99.

| Cause | Fix |
|---|---|
| After a fade, up to 2.8 MB of blocks that can never complete sat in the receiver for 4 s | They go before any page does |
| Open reads outgrew their allowance and evicted pages. That slowed later reads, so more were open. At scale 0.05 this ran away until the cache held no page at all. | Logs are folded to make room first, which is 3 MB of give for some processor time |
| The forecast left out the block that is being joined | It is counted |

## Windows by page, not by record

The plan was windows that name changed records. But after a 3 s gap about 3% of records have changed, and a 500-record
read needs 15 of them, so it waits for the disk anyway. Windows only pay for groups that hardly change, and for those a
page is fine enough: four bits a page, 13 KB a second for 16 spans. The loss is that a read of one or two keys waits for a
reload that a finer window might have spared.

## Pinned snapshots

A terminal cannot keep old versions itself: undoing 40 s of reports needs 9 MB. So history airs. A record is captured at
any version since the mark, and any later history frame for its key range gives back every field edited since. It must be
every field edited, not every field that differs, or a value that went from A to B and back would be captured as B and
never corrected.

History grows with the mark's age while its air is fixed, so a pass that starts at age t ends at about 2.2 t. Two marks
sharing that air would make it 5.7 t, which is why a busy feed has one mark at a time. A pin without a named time takes
the first mark after its first read has its records, so that step needs no history at all.

## What the real processes showed

The replay figures above flattered us. A real terminal sleeps between ticks and shares the processor's cache, so nearly every
touch is a miss: it took 5.8% of a core where the replay took 2.7%, and a first read of 500 prices took 18 ms against 5.

| Step | Result on real processes |
|---|---|
| Pass freed log blocks straight to growing logs, and refill pages without a temporary copy | The heap fell from 23% of the profile to 20%. The total did not move beyond the noise. |
| Decode a read's pages on up to six threads | On one 8-core machine, 500 whole records went from 135 / 149 ms (median / worst) to 37 / 49, and 500 prices from 18 / 29 to 9 / 16. It cost 2 MB. Run alternately on 32 quiet cores, the worst whole read was 239, 238 and 214 ms before (429361a) and 72, 82 and 60 ms after (96d97dc). |

About 42% of the time was then appending to logs. We guessed that one log for a shelf of pages would save a quarter.
[page-logs.md](page-logs.md) has what came of that.

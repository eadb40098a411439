# Reads that track nothing

## The problem

Every read had the cache track its records: a node in three maps for each key, a vector for each item, and a packed row that was
unpacked again for the answer. That was 15 to 27% of a first read, and it left 200 KB in the cache for a caller who seldom asks again.

A snapshot had the opposite fault. It ignored the tracked records, and let go of what it had collected when it aborted. Beyond the
cache, a standing portfolio that follows keys waited for the air each time, and where old values do not air it never finished.

## The design

`UntrackedRead` serves current and pinned reads alike. It finds all its keys, decodes their items into flat arrays, and passes over each
ring once. If it stays open, it follows the rings, and takes its records afresh when a key moves or a ring has a hole.

| Choice | Why |
|---|---|
| A read that lacks one page tracks all its records, and not only the missing ones. | It must wait for the air, so the millisecond that it would save does not matter. Meanwhile its other pages may be evicted, and only tracked records can be revalidated after a gap. |
| A read that repeats a recent one is tracked. | A caller who polls would otherwise decode its pages every time. Sixteen hashes of each of the last sixteen reads are enough to tell. |
| Listings are decoded only for keys that are absent or have left their slot. | `registry` lists keys in nearly every report. |
| A tracked item that changes leaves a copy for each open snapshot. | The second step of a snapshot comes a version or two after the first, and would otherwise need old values. |
| A snapshot's steps are kept as a *trail*, named by its first keys. | Leaving them among the released keys was simpler, but any other large read, or any gap, would push them out. |

## The roofline

These floors are estimates for `wide` on one thread, from a prototype's cost for each symbol and a nanosecond for each id.

| 500 records, ms | Prices | Whole records |
|---|---|---|
| Keys | 0.9 | 0.9 |
| Items | 0.4 | 4.7 |
| The ids in the rings | 0.3 | 0.7 |
| The answer | 0.1 | 0.3 |
| **Floor** | **1.7** | **6.6** |
| Measured in a replay, with the processor's caches flushed, on a busy machine | 4.8 | 14.8 |

Half of a read of whole records is decoding pages, a seventh is scanning ids, and most of the rest is cache misses in the page tables
and `malloc`. One thread is therefore short of the goal, so the pages are decoded in shares of 128 records, on the threads that read the ring.
On one thread, shares of 128, 256 and 512 took the same time.

## What it gains

Real processes on `wide` at full size, with 12 terminals on 8 cores and no violation. There was one run of each, so p99 is the worst of
about 40 reads, or of 94 for the watch. The later rows also have the other changes of their time, among them decoding in lockstep and draining on demand.

| Median and p99, ms | Prices | Whole records | Following keys (5 reads) | A watch | Peak memory, MB |
|---|---|---|---|---|---|
| 0.2.0 | 6.6, 13.7 | 20.0, 46.0 | 43, 52 | 0.7, 3.5 | 77 |
| Seekable reports and untracked reads, with pages on one thread | 4.9, 13.1 | 14.5, 33.6 | 32, 37 | 1.0, 7.0 | 84 |
| Pages in shares on six threads | 3.9, 7.2 | 7.1, 19.4 | 12, 19 | 0.8, 2.2 | 87 |

The gain of not tracking was not measured by itself. In the replay, both steps of a standing portfolio that follows keys took 3.4 ms,
where a watch of one step took 1.3.

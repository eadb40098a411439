# Prices that waited for seconds, and the receiver's wake-ups

This supersedes the timer for awaited versions in [listening.md](listening.md).

## The stall

At a sustained 200,000 updates a second on a market of 32 MB, a daemon's reads of 500 prices waited 4 to 6 s.

We gave a daemon one core, and each second six reads of 500 prices, six of whole records and six pins by time, beside one whole scan after another. Prices
waited up to 4.75 s. With one pin a second, on shared cores, they never waited over 0.32 s. The slow reads reported no lack of records, so they were queueing.

**Our first guess was wrong.** We expected evicted prices. But the core alone, in simulated time and under a heavier load, never made a price wait. It showed the rest of the chain:

1. A snapshot keeps the pages that it can read. With pins that overlap there was always one, so no page was ever replaced, and the ring grew without bound.
2. Every read searches the ring, so each grew dearer. Pages were evicted, so whole records and pins waited for the air, and piled up.
3. Every drain worked on every waiting pin, for up to 200 ms with 200 open reads. Every call began with a drain, since the last one's time was noted before that work.
4. The recoder took its share of the core. Then more work came than the core could do, and all calls stood in one queue.

| Change | What it removes |
|---|---|
| A full cache keeps no page for a snapshot that began when the page was overdue. | 1 |
| A drain works on at most four waiting pinned reads. A drain is fresh from its end. | 3 |
| Recoding [waits for an idle core](ring-cuts.md). Scans, snapshots, whole records and reads that are trying again take turns, so a read of some fields finds at most one slice ahead of it. | 4 |

| One run each, through HTTP, on a busy machine | 500 new prices: the worst median of any 5 s | The longest wait | Whole records: the longest wait |
|---|---|---|---|
| 845ba54b, whose server fell behind that rate | 2.4 s | 4.75 s | 6.2 s |
| The last two changes, in their first form (284be041) | 0.04 s | 0.17 s | 6.2 s |
| With reversible reports too, and tests sharing the core | 0.23 s | 2.3 s | 33 s |
| All of the above | 0.12 s | 0.39 s | 44 s |

Until reports were reversible, most of those pins aborted within seconds. Now they finish, so over 400 reads were waiting at once. Our first bound let every pin that
had rested for 0.5 s into one drain, and each new pin's version set all the others to work. The last row has the hard bound.

**What is left:** the reports that those pins and the scan hold evict every page but the prices, which is why whole records wait so long. Capping that would abort the snapshots.

We did not measure those changes one by one.

## Waking on the socket

While a caller waits for a version, the reports' socket now wakes the receiver. It first rests for half a millisecond, or six times as long as it has just worked, or
longer if it has been queueing for the processor. Otherwise it keeps to its timer, since a thousand blocked receivers slow the sender.

| One server, one follower, three runs of 10 s each | From the stamp to the answer: median | p99 | Share of a core |
|---|---|---|---|
| Timer | 5.9 to 6.0 ms | 15 to 17 ms | 1.9 to 2.0% |
| Socket | 2.4 to 2.5 ms | 6.8 to 8.3 ms | 2.4 to 2.6% |

## A gigabit link

We replayed 259,114 packets of `market` at 1 Gbit/s, unbatched, to a daemon that had just started, with a socket buffer of 4 MB. In three runs it dropped 2,932 to 6,868.
It took any link for at most 12,000 packets a second until it had counted, and let the buffer fill by half, which left 20 ms for a late wake-up. It now
begins by assuming 100,000, and leaves up to three quarters free where half is under 40 ms. It dropped none in six runs.

The core cannot tell the machine's drops from the link's. For two cycles after any, the terminal names the machine, and does not call the signal weak.

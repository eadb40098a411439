# Cutting old reports

This supersedes the rule for when to recode in [recoding.md](recoding.md).

## The problem

The ring reaches back to the oldest page, so it holds a whole turn of reports. Half of those edits are for pages that have aired again since.
A market that only just fitted made room by recoding every busy page once a turn, which cost three or four times all the rest of its core's work.

## The design

A report's edits lie in id order, in chunks of 32 that decode alone, and pages air in id order. Once a report has left repair's window, and no snapshot
holds it, the chunks that no cached page needs are cut out. What is left is an ordinary, smaller piece: its ids are coded afresh, and its codes and chunks
are copied bit by bit. No value is decoded, and no reader knows of cuts.

| Choice | Why |
|---|---|
| `tail()` still marks the whole reports. The cut ones lie before it, from `start()`. | Every check that refused a late frame, a stale copy or a rewind already used the tail, so code that knows nothing of cuts is safe. Only values fresh from a cached page start earlier. |
| Removals and listings are never cut. | We first meant to cut them too. But a listing that stays for its chunk's sake, while the later removal goes, would bring a key back to life. |
| A cut piece is stored in the air's format. | A study's prototype kept holes in the bytes, and filled them out for each read. That keeps all the ids, which are a quarter of a report and most of a search's time. We did not build it again. |
| A report is cut again each time that a sixth of the ring's size has arrived. | That follows a burst by itself. A fixed 2.5 s is too often in calm and too seldom in a burst. |
| Each drain may cut 8 bytes for each that it brought. | The prototype's first cut took the whole ring, in every terminal at once. |
| Nothing is cut while a 64th of the cache will stay free. | Cuts cost time, and a pin in the past needs whole reports. |

Pages are now recoded in four cases.

| Case | Where | Why |
|---|---|---|
| They have missed their airing, as after a fade. | On an idle core | One such page in a hundred would keep nearly every chunk. |
| What cuts leave passes a 16th of the cache, and for a cycle after that | On an idle core | Only a burst does that. |
| The reports have under two chunks each. | On an idle core | Cuts free nothing of those, as with a few large records in each version. |
| Reports would soon leave the prices no room. | In the receiver, a fifth of them at most in each drain | Prices must not depend on spare time. The other section's reports, past a sixth of the cache, also go before any price does. |

The lowest priority had been tried, and stalled other threads through the allocator's lock. So the thread keeps its priority, and begins a job only
when yielding its core brings it straight back.

## Figures

The terminal's core played recorded full-size air in simulated time, with 1% loss, one watch and four drains a second. Times are the thread's processor time on a busy
machine, without the kernel's, from one run each. "After" is 845ba54b with c27b0c4a alone. Waits are in steps of 0.25 s.

| | Share of a core: before | After | Whole records, median and p99: before | After |
|---|---|---|---|---|
| `market` | 1.4% | 1.5% | 11, 14 ms | 10, 13 ms |
| `wide` | 1.3% | 1.3% | 14, 18 ms | 13, 16 ms |
| `wide` in 62 MB | 4.8% | **1.3%** | 14, 15 ms | 12, 14 ms |
| `wide` in 60 MB | 6.4% | **1.4%** | 0.75, 1.0 s | 0.75, 1.25 s |
| The 32 s from just before a tenfold burst | 14.0% | 11.1% | 11, 17 ms | 14, 18 ms |
| The same with no idle time | 1.6% | 2.5% | 5.25, 6.25 s | **2.25, 4.25 s** |
| `sustained`, with no idle time | 3.2% | 4.1% | 26, 26.5 s | 20.5, 21 s |

Cuts cost 0.1 to 0.2% of a core in steady traffic, and 0.8% at ten times the rate. The longest housekeeping of one drain rose from 1.5 ms to 12 in a burst.

A cache of 11 MB, on a feed that was planned for it, then heard 200,000 updates a second on 1.2 million records. A turn's reports on prices alone passed the cache.

| With no idle time | 500 new prices: median, p99 | Share of a core |
|---|---|---|
| 845ba54b | 13.5, 17.8 s | 2.5% |
| Cuts, and prices recoded in the receiver | 1.5, 3.8 s | 5.4% |
| And the other section's reports go first (933e8378) | **5.4, 6.9 ms** | 6.6% |

The second row was a surprise: the other section's repair window had a third of the cache. In the third, one drain's recoding still takes up to 170 ms, and a read that comes then waits for it.

## Not built

A plain index of keys and prices, for caches with room to spare. Prices in fixed widths would also make recoding them several times cheaper.

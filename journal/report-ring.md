# The ring of reports, and how 57 MB came to fit 64

## The problem

`wide` is 57.3 MB of pages under 0.1.0's codecs. Its logs, indexes and buffers took 11 MB more, so a fifteenth of the market
had to come from the air, and every read of 500 records touched some of it. There is no gentle slope. With a deficit of 1%, 99%
of reads miss at least one page. So the main number is either the time to decode, or a turn of a disk.

## Ring or page logs

| | A log beside each page | The reports as they aired |
|---|---|---|
| Commit | 14fe0ab is the last | c6bd5dc and later |
| An update takes | About 20 bytes | 11.2 bytes on `wide` |
| It is kept for | Half a period, on average | A whole period |
| Memory for repair | As much again, in a ring | None more |
| Work for each report | Decode all, and sort to pages | None, unless a record is watched |
| Work for each read | One short log for each record | One pass over the ring |
| The core alone, replaying `market` | 1.7% of a core | 0.7 to 0.9% |

[terminal-cache.md](terminal-cache.md) had rejected the ring, at 9 MB against 3.3. Two things changed that. The erasure code needs
17 s of reports anyway. And the schedule can turn a busy group about as fast as the ring is long, so that little outlives it.

Page logs did not go. **A report leaves the ring only once every held page that it touches has been replaced, logged or dropped.**
The edits for a page that is late move to a log, which takes two to two and a half times their bytes. That pays once under 40% of
a report is still needed. A terminal measures the ratio as it goes. A page that has missed its airing is coded afresh, last of all.

The pass over the ring is about 30% of a read of prices, and runs on the threads that decode the pages.

We did not pass over blocks. On `wide` a terminal needs nearly every airing to keep its ring short, and the last try broke P5.

## The budget

The first run of the new air on `wide` waited 3.0 s at the median and 8.6 s at worst. In MB, from a replay:

| | Then | Now | How |
|---|---|---|---|
| Pages as coded | 56.5 | 54.4 | Followers beside their price, and earlier retraining |
| Their index and key ranges | 1.85 | 1.4 | 208 records a page, for 160 |
| Blocks in flight | 1.36 | 1.0, by the plan | Interleaving over 300 ms, for 500 |
| Watches, recent reads and models | 0.6 | 0.6 | Recent reads now give way |
| The ring, 17 s | 3.8 | 3.8 | |
| In all, before any log | 64.1 | 61.2 | |

The steps, each a replay of 160 s or more of full-size air with 17 to 30 reads of whole records:

| Step | Wait for the air: median, worst |
|---|---|
| As first written | 3.1, 6.5 s |
| The schedule may shorten repair's window to fit, and the fringe takes 3% of the air for 5% | 2.7, 7.0 s |
| 208 records a page. The plan follows the lasting rate of changes, not its gusts. | 2.1, 7.2 s |
| Less in flight. Recent reads, snapshots' pages and half the window go before a planned page. | 0, 0.7 s |
| The same after a change of codec | 0, 1.3 s |
| Followers in the first group. Retrain at 0.5% of drift, for 1.5%. | 0, 0 |

## Wrong guesses

- **That the schedule could buy the memory.** Turning the static group at 60 s instead of 27 gives the busy one a tenth more air,
  and frees a quarter of a megabyte. The ring is needed for repair whatever the periods are.
- **That a plan which just fits would fit.** Gusts move the rate of changes by 15% over a 12 s meter. The plan flapped, each flap
  evicted pages, and the terminals spent 10% of a core on recoding. Worse, a small deficit feeds itself: the pages that do not fit
  take a quarter of the air, the rest turn slower, and their logs grow.
- **That pages stay the same size.** They grew by 0.4 MB in 100 s, as timestamps left the range that the model had learned.
- **That recoding could absorb a gust.** The pages with the longest logs are about to be replaced anyway. By arithmetic, 3% of a
  core frees 48 KB a second, for a few seconds each.
- **That the codec had a few per cent left.** `wide` is within 2.3% of an estimate of its floor, for its groups.

## Leaning on another group

A price's level costs 2.3 bytes, and `wide` spelled it twice: in `buy`, and in `open`, which is in another group.

| Option | Saves | Verdict |
|---|---|---|
| Air both groups as layers of one page | About 2 MB | Not built. A page would need both rings, and both gaps. |
| A fixed level for each slot, aired like a model | About 2 MB, by arithmetic | Not built. One more thing that a page cannot be read without. |
| Store `open - buy` | 1.5 MB, by arithmetic | Not built. Each price change becomes a second edit. |
| Put `open` and `average` in the first group | 2.04 MB: 28.30 to 27.28 bytes a record | **Chosen.** Only `create` knows of it. |
| And `trades` and `turnover` too | 2.24 MB | Too little more, for a first group half as large again |

It makes the first group 14 MB instead of 8, so prices take about 14 s from power-on. `create` therefore trains both ways on a
sample, and does it only when the pages would take over 85% of the cache.

**It does nothing for a schema that names all its groups**, or for a feed that starts empty. With the earlier retraining `wide` then
fits too, and 29 reads of 29 were immediate. But it has under 1 MB to spare, and its window falls to 15 s in gusts. Layers are the way on.

On real processes, run alternately, the main number went from 10.7 to 11.4 s with page logs to 0.078 to 0.123 s with the ring. A terminal's
share of a core fell only from 4.2–5.3% to 3.3–3.9%, and in `storm` it rose by a fifth. We had expected the core's halving to carry over.
But a watch of busy records has every report decoded after all, and pages that miss their airings are coded afresh.

## Large reads

A read keeps each record decoded and current, for about 300 bytes and its values. That is outside the cache's budget, as the
caller's own memory, so a large read evicts nothing: the next 500 records took 13 ms after 50,000 prices, and 64 ms after
100,000 whole records. A leaner path for large reads would have repeated the logic of gaps, late pages and moved keys. Scans have one,
since they read at one version.

# Refusing what a cache cannot hold

## The problem

A full cache tried 18 savings, and then had its reads give way in eight more steps. Where that was not enough, a read waited or the cache passed its limit, and nothing named a size that would do.

## A cache without room beside the models

Reads need 144,000 bytes for each channel besides the models. A terminal with less now refuses them, and names the size. Its status gives `least_cache_bytes`, and warns.

| Option | Outcome |
|---|---|
| Have the feed announce its least cache | It needs a new field on air, and terminals already know their models' memory. Not built. |
| Refuse every cache that is too small | Servers size their models by the link, so a new model could then stop every site. A cache that the feed plans for is therefore never refused, and can still pass its limit. |
| Count the models that have been replaced | A watch would be refused for good during one retraining. Not built. |
| Stop listening, and free the models | A witness needs no room for reads, and publishing would stop with it. So a refused terminal still holds the models. |
| Refuse a cache that cannot hold repair's window | Its reads end on a clear link. The status already names the planned size. Not built. |

The refusal is a setting of the core that every program turns on. The simulation leaves it off, since its caches start at 100,000 bytes in order to press the limit with a small feed.

## What a watch reserves

[Watches that only just fitted](bugs/watches-in-a-tight-cache.md) waited for the air again and again. Two things were taken from them: their keys past the limit, and the pages of keys that they followed.
A watch on a prefix now owns 8 such keys and its pages. If those do not fit, the newest watch is refused, with a size. These are the sizes of cache, out of nine, in which a watch of `TightCache` waited.

| Keys that it owns | Its pages may go | Its pages stay |
|---|---|---|
| 0 | At least one, where the old test stopped | 8 |
| 8 | 4 | **0** |
| 16 | 7 | 0, but two watches no longer fit `LatePages`' 200,000 bytes |
| 32 | 6 | The same |

A snapshot reserves nothing. What it needs depends on the reports that have yet to air, so no size is known when it opens.

## Which savings pay

Each step logged whether it freed anything, in 61 tests of small caches and in the first seeds of the simulation. The later steps were then switched off in turn, in the tests that had used them.

| Step | Tests that used it | Tests that failed without it | Uses in about 30 seeds |
|---|---|---|---|
| Unsolved pages | 6 | 0 | 16 |
| A long first ring | 3 | 0 | 7 |
| The latest reports | 7 | 0 | 4 |
| Open snapshots' old values | 2 | 0 | 0 |
| Half of the least rings | 4 | 0 | 1 |
| The rest of the least rings | 6 | 0 | 0 |
| Protected pages | 4 | 0 | 0 |
| Spare keys of a watch | 9 | 1 | 1 |
| Halving reserves | 6 | 1 | 0 |

**None was deleted.** Several were added for [single seeds that passed the limit](bugs/fresh-seeds-in-small-caches.md), and another step covers for each in these tests.
To show that one can go takes thousands of seeds with it off, which we did not run. The first to try are the two cuts of the least rings, which do one job.

# A large report takes a small cache past its limit (open)

**Found by** model testers, and in its smaller form by the seeded simulation. One batch of 3 MB took a cache of 500,000 bytes to 3.1 MB.
The default cache cannot be passed.

**Cause.** A report is held whole until its last part comes, and admission takes no account of `terminal_cache_bytes`.

**Attempt.** `Broadcaster::largest_report` was limited to a quarter of `terminal_cache_bytes`, so that a larger batch is told to split.
These are the peaks of a simulated terminal with one watch, over 8 s on 40 Mbit/s, with 7,000 records of 400 bytes:

| Cache | Batches of a quarter of it | Of an eighth |
|---|---|---|
| 256,000 | 466,176 | 472,228 |
| 512,000 | 544,060 | 511,936 |
| 1,000,000 | 999,966 | 999,514 |
| 2,000,000 | 1,999,880 | 1,999,996 |

So it holds from 1 MB. The least cache is passed whatever the batch, by something that was not traced. With the limit, one more of the
usual 200 seeds failed: in seed 86 a cache of 251,700 bytes held 252,895. The limit was not kept for that reason.

It would also do nothing for a terminal whose cache is below the feed's plan. That one would have to skip the report, and under a steady
run of such reports it would never answer. That was not built. The next step is the limit together with a least cache of 1 MB.

**Waiting reads** are outside `cache_bytes`, under a bound of their own that `docs/apis.md` states. `docs/architecture.md` said otherwise,
and now agrees with it. The code is unchanged.

**Test.** `KnownFault.TheLeastCacheKeepsItsLimitUnderLargeReports`, an expected failure.

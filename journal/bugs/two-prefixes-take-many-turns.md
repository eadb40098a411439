# Two prefixes that were paged through by turns took many turns of the air

**Found by** a test that the live code of 0.6.0 had passed. It failed on pages, and was an expected failure in 0.7.0.

**Cause.** A full cache holds the pages that aired last. While a program waited for one prefix, the pages of the other were evicted, so nearly every request waited again.
The cache favoured only stretches that reads of keys had touched twice.

**Fix.** A read that gives `after` and needs more than prices says that a program is paging. The pages just after up to 16 such cursors are evicted with the desk's own market.
Together they keep at most a quarter of the cache, until two cycles after the cursor's last read. A page is judged by its place in the index of keys when it is due for eviction, so there is no pass over the cache.

| Seconds, simulated, where a first read is planned to take 13.4 | Before | After |
|---|---|---|
| Ten pages of each of two prefixes | 177.5 | 8.5 |
| Of four | 181.8 | 12.9 |
| 400 scattered records beside a cursor on the whole market, as the mean of three reads | 15.3 | 17.2 |

**Cost.** The last row. A prefix's first request has no `after`, so a program may wait for its second too. Keeping pages for every first request would charge that cost to each look at a prefix.
A prefix that is longer than its part of the quarter waits again for each such part.

**Test.** `NoisyMarket.TwoPrefixesThatArePagedThroughTogetherWaitOnlyOnce` and `NoisyMarket.TheRecordsAfterACursorAreKeptOnlyWhileItIsInUse`.

A model tester then measured scattered reads beside three prefixes on real processes. They took a sixth to a third longer than on 0.7.0, and as long without paging.

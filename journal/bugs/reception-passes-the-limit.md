# What is arriving could take a cache past its limit

**Found by** fresh seeds of the simulation, on b167de86. Seeds shift with the air, so each was replayed on 5948fe3c too.

| Seed | On b167de86 | On 5948fe3c | Now |
|---|---|---|---|
| 40203 | A cache of 151,775 bytes, which is less than a terminal's file may set, held 195,554. | The same | It passes. |
| 40303 | A cache of 4.46 MB with 16 channels held 23 KB too much. | It held 10 KB too much. | It passes. |
| 45294 | A cache of 3,854,927 bytes held 3,914,657, where the checker allows 3,910,018. | It passes. | It was not traced, so it may be a third cause. |

**Causes.** In 40203 the manifests came late, so two streams had sums but none of their newest rows. A full cache gave up only the equations before the last row that had come,
and 137 KB of later ones stayed.

In 40303 one channel held a report of 265 KB. Its share counted that among the reports that can go, which the latest cannot. The other channels were within their own shares, so none gave anything up.

**Fixes.** A full cache also gives up a stream's newest equations once they pass 32 KB. When a round of sharing frees nothing, the channels that are within their shares give up the excess,
the largest first. Each keeps its models and 144,000 bytes.

**What failed on the way.** Counting the arriving report as fixed made seed 40303 pass. But a report stays in the ring after it is applied, and a scripted cache of 1.2 MB was then still up to 93 KB over.

**Cost.** While one channel holds such a report, the others may give up the repair of lost pages, which then wait for their next turn.

**Tests.** `BulkDecoder.GivesUpEquationsThatPileUpInAFullCacheThoughTheirRowsAreTheNewest` and `ChannelMemory.OfTheOthersMakesWayForALargeReport`.

**Three later seeds** failed on 22a01a47, and are now `FullCaches/QuickSeeds`. They have no scripted test.

- In 7100114 and 7100838 a small cache was 50 and 507 bytes over. The receiver gave up rows by its own count, but their chunks also held pages, so less was freed. It now goes on until the cache fits or it has no more.
- In 7100094 a small watch was refused while 153 KB of reports and equations waited at a hole. Those were given up only before the reads had worked, and a page of keys then filled the cache. They now go before a read gives way.

**Left.** Each channel keeps its models and up to 144,000 bytes. A simulated cache of 1.5 MB, with batches of 260 kB or 1.2 MB and no loss or 12%, kept its limit with 4 and 8 channels, and reached 1.69 MB with 16.
With one channel and 12% loss it held 1.56 MB for 40 ms, while a report of 1.2 MB was being mended and the next had begun. Only the newest report can be passed for its size, and the older is given up once it is a gap.
A model tester's 2.8 MB in such a cache was not reproduced. With eight channels, batches of about 280 kB and 12% loss, a model tester saw a cache of 1.2 MB reach 1.35 and 1.36 MB, before this fix too. It is untraced, and has no test of its own.

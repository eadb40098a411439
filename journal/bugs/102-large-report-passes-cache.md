# A large report took a small cache past its limit

**Found by** model testers, and in its smaller form by the seeded simulation. One batch of 3 MB took a cache of 500,000 bytes to 3.1 MB.
The default cache could not be passed.

**Causes.** A report is held whole until its last part comes, and admission took no account of `terminal_cache_bytes`. Behind that lay a second
cause, which spoilt the first attempt. A backlog of reports went out in blocks of up to 240 packets, and a terminal must gather a block whole.
With batches held to a quarter of the cache, a cache of 256,000 bytes still held 470,028, of which 372,140 were in its receiver.

**Options.**

| | Outcome |
|---|---|
| Apply a report piece by piece as it comes | Not built. Its checksum comes last, and answers would have to stay at the version before. |
| Every terminal skips a report that it cannot hold | Not built. A terminal of the planned size would miss P1 for a batch that was acknowledged. |
| A least cache of 1 MB | Not built. It would refuse settings of 0.3.0 that work. |
| The servers keep to the planned cache, and only a smaller one skips | Chosen. |

**Fix.** A batch may take a quarter of `terminal_cache_bytes` on air, and a block of reports an eighth, which is [now a sixteenth](005-reads-in-short-bursts.md). A larger batch is told to split.
A terminal that is over its limit after every other saving gives up an arriving report of over a third of its cache. That is an ordinary
gap, and its reads say that the cache had no room.

**Cost.** Feeds that plan for under 16 MiB take smaller batches than before. The two cases that showed the bug now end at that refusal.
A terminal far below the plan cannot answer while such reports keep coming.

**What is still outside the limit.** Models that are larger than the cache, as the manual says, and reads in progress, which have a bound of their own.
A cache far below the plan must also gather the blocks that were sized for the plan, of up to 240 packets, as in a replay.

**Tests.** `KnownFault.TheLeastCacheKeepsItsLimitUnderLargeReports` and `ACacheBelowTheFeedsPlanPassesAReportThatItCannotHoldAndSaysSo`.

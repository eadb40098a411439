# A range watch beyond the cache went dark at the first removals

**Found by** a model tester. A watch of the first 50 keys of a prefix gave no answer for 8 s once keys within its limit were delisted.

**Cause.** A removal brings the next key within the limit. The reserve of such keys began empty and grew only after removals, so the
first ones waited for a page to air.

**Fix.** Where the market does not fit, a watch holds a reserve from the start: 256 keys, or fewer in a cache of under about 600 KB.
It gives those up once watches take a third of the cache, so that a reserve gets no watch refused.

**What is left.** No bounded reserve covers every run of removals. One that is longer than the reserve within a turn of the disks still
waits for the air, and the reserve then grows as before. The manual now says so.

**Cost.** Up to 256 more tracked records for each range watch that has keys past its limit.

**Tests.** `UncachedRange.StaysLiveThroughTheFirstRemovalsWithinItsLimit`. `RangeWatch.OfLargeRecordsGivesUpItsSpareOnesBeforeItIsRefused`
guards the cost. `UncachedRange.StaysLiveThroughMoreRemovalsThanItsReserve` is a strict expected failure for what is left.

# A burst in one channel evicted the others' prices

**Found by** the runs of `consolidated` before 0.7.0, where new prices waited up to 3.4 s. In 0.6.0, which took only a third of the burst, they had waited 0.1 s.

**Cause.** `share_memory` granted all the reports that each channel held before any prices. A busy channel keeps its last 1.5 s of reports, and in a burst those took over a third of the cache.

**Fix.** Keys and prices keep up to half of the room that they share with reports. Reports that do not fit are taken from the channels that have most, and those that have yet to be applied still come first.
A channel that is squeezed then gives up the other section's reports before its own prices.
[The entry on the floor](../price-floor.md) has the figures and the cost.

**Test.** `PriceFloor.KeepsTheQuietChannelsPricesThroughABurst`, `PriceFloorOfBusyChannel.KeepsItsOwnPricesThroughItsBurst`, and three tests of `MemoryShares`.

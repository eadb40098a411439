# A late sender took more batches than it could air

**Found by** `KnownFault.TheLeastCacheKeepsItsLimitUnderLargeReports`, which got 198 acknowledgements where it wanted 200. Its bound was first lowered, which was wrong:
no batch at all was acknowledged from the 15th second to the 40th.

**Cause.** The story wakes its sender every 5 ms, so it reaches half of 40 Mbit/s, as one that is short of processor time would. The room for reports was reckoned at the full rate.
The backlog of "3 s" took over 9 s, and each batch that was taken ended with an unknown outcome.

**Fix.** The room allows for the air that the sender has lately left unused, as the disks' periods already did. That measure stops at half of the rate, so a far slower sender can still take too much.

**Tests.** `KnownFault.ALateSenderTakesNoMoreBatchesThanItCanAirInTime`. The first test has its bound of 200 again.

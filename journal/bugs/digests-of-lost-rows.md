# The digests of lost rows take a tiny cache past its limit (open)

**Found by** the simulation, in seed 9105874 on 77b46f3d. A cache of 192,155 bytes, which is less than a terminal's file may set, held 211,490 where 209,060 are allowed.

**Cause.** The digests of rows and sums that were announced and never came are kept for 4 s, up to 112 KB. Here they took 63 KB. They count as arriving packets, but no saving lets them go.

**What was tried.** No fix was tried. To drop the older ones would free most of that, but a slower line's rows need them.

**Test.** `LargeReports.TheDigestsOfRowsThatWereLostLongAgoGiveWayInAFullCache` is a strict expected failure.

# The digests of lost rows took a tiny cache past its limit

**Found by** the simulation, in seed 9105874 on 77b46f3d. A cache of 192,155 bytes, which is less than a terminal's file may set, held 211,490 where 209,060 are allowed.

**Cause.** The digests of rows and sums that were announced and never came are kept for 4 s, up to 112 KB. Here they took 63 KB. They count as arriving packets, but no saving lets them go.

**Fix.** A full cache drops those that are over 0.5 s old, down to 10 KB for rows and as much for sums. With no such floor, `BadWeather.AReadEndsLateAtTwiceThatLoss` failed.

**Cost.** In such a cache, a second line that is later than that mends less.

**Test.** `LargeReports.TheDigestsOfRowsThatWereLostLongAgoGiveWayInAFullCache`, which was an expected failure.

# Replays through a lossy uplink used up a large report's 10 s

**Found by** the simulation, in seed 6002512: a large report on a slow link was not on air within 10 s of its commit.

**Cause.** The broadcaster's own uplink was lossy. It replayed the report twice, and each try took seconds, so none was left for a server with a sound uplink.

**Fix.** If only this server has sent the oldest unheard report, and a replay that failed would leave no time for another server's, it hands over in place of replaying.
Its successor replays as usual, so one report causes one such handover at most.

**Cost.** A hole in a report that takes seconds to air can cause a handover where a replay would have done.

**Test.** `LinkHealthTest.TheLastTryThatALargeReportHasTimeForIsAnotherServers`.

# Replays through a lossy uplink used up a large report's 10 s

**Found by** the simulation, in seed 6002512: a large report on a slow link was not on air within 10 s of its commit.

**Cause.** The broadcaster's own uplink was lossy. It replayed the report twice, and each try took seconds, so none was left for a server with a sound uplink.

**Fix.** If only this server has sent the oldest unheard report, and a replay that failed would leave no time for another server's, it hands over in place of replaying.
Its successor replays as usual, so one report causes one such handover at most.

**Cost.** A hole in a report that takes seconds to air can cause a handover where a replay would have done.

**Test.** `LinkHealthTest.TheLastTryThatALargeReportHasTimeForIsAnotherServers`.

## A handover that gains nothing (open)

A model tester showed that cost with monitors whose hearing flickers. On 400 kbit/s, with the monitors deaf for 0.6 s of a report of 60 KB, the broadcaster hands over once,
and the batch is acknowledged after 6.0 s. Without the rule there is no handover.

It stays, because a flicker at every monitor and a flicker of the sender's uplink leave the servers with the same evidence. Only a replay tells them apart,
and in the second case that replay takes the time that P1 needs. `KnownFault.AFlickerAtTheMonitorsDuringALargeReportCausesNoHandover` is an expected failure.

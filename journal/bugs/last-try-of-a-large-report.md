# Replays through a lossy uplink used up a large report's 10 s

**Found by** the simulation, in seed 6002512: a large report on a slow link was not on air within 10 s of its commit.

**Cause.** The broadcaster's own uplink was lossy. It replayed the report twice, and each try took seconds, so none was left for a server with a sound uplink.

**Fix.** If only this server has sent the oldest unheard report, and a replay that failed would leave no time for another server's, it hands over in place of replaying.
Its successor replays as usual, so one report causes one such handover at most.

**Cost.** A hole in a report that takes seconds to air can cause a handover where a replay would have done.

**Test.** `LinkHealthTest.TheLastTryThatALargeReportHasTimeForIsAnotherServers`.

## A handover that gains nothing

A model tester showed that cost with monitors whose hearing flickers. On 400 kbit/s, with the monitors deaf for 0.6 s of a report of 60 KB, the broadcaster hands over once,
and the batch is acknowledged after 6.0 s. Without the rule there is no handover.

It stays, because a flicker at every monitor and a flicker of the sender's uplink leave the servers with the same evidence. Only a replay tells them apart,
and in the second case that replay takes the time that P1 needs. `KnownFault.AFlickerAtTheMonitorsDuringALargeReportCausesNoHandover` is an expected failure.

## With probes

[Probes](../choosing-an-uplink.md) replaced that rule, and the flicker's test became plain. But a report of 1.3 s then had its verdict only at 8.8 s.
A simulation of that report on 400 kbit/s showed a second fault. Among uplinks that may not probe, a loss of 80% broke P1 in four runs of four.
A monitor takes the air's loss over 100 packets, which is seconds there. So each successor was blamed for its predecessor, and the air came back to the bad uplink.

| Option | Result |
|---|---|
| Count only the present sender's packets. | Kept. By itself it had all 112 runs on air within 6.4 s, with one handover at most. |
| Replay a large report as soon as the hole shows, and hand over at 6 s. | Dropped. Repair overtook the replay, whose rest held up later reports for 2 s. Two flickers of three at the monitors then moved the air. |
| Hand over when the deadline leaves 1 s and twice the report's air time, if no other server has sent it. | Kept. That verdict comes at 6.4 s, and the flickers move nothing. |

Only reports of over 0.3 s need the last rule. Its tests are `LinkHealthTest.ALargeReportThatReplaysDoNotBring...` and `FailoverSimulation.ALargeReportLeaves...`.

# Servers that all stalled handed the air round

A model tester found it on real processes, by stopping each server with its etcd for 0.2 to 0.7 s, for 3% of the time.

**How it showed.** There were four takeovers in 110 s with no fault, and each cost every open read of whole records up to 4 s.

**The cause.** A standby took any silence of 300 ms for a death. The lease grows only with the fourth longest gap of 64 entries, which a lone stall never is.
So each stall of the broadcaster moved the air to a server that stalled just as much.

**The fix.** A standby knocks at a silent broadcaster, and waits while its process is still there and the other servers have lately stalled as long. [The design](../stalled-servers.md) has the options and the figures.

**Tests.** `FailoverSimulation.ServersThatAllStallDoNotHandTheAirRoundAndStillReplaceALostOne`, `FailoverSimulation.TheAirLeavesTheOnlyServerThatStalls`,
`FailoverCoreTest.WaitsForAStalledBroadcasterOnlyIfItIsStillThereAndASuccessorStallsToo`, and those of `Knock` and `HeartbeatGaps`.

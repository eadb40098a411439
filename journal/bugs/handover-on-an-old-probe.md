# A link that stalled for every server moved the air

A model tester saw "no monitor hears this server" with the bench's link stalled. The simulation then showed a cause.

**How it showed.** A link that held all packets for 0.2 to 0.8 s moved nothing by itself. With one standby stalled for 0.3 s at about the same time, 40 such stalls caused 9 and 10 handovers.

**The cause.** An unheard broadcaster hands over to a server whose probes are heard. It believed a heartbeat up to 0.5 s old, which spoke of a probe up to 0.25 s older still.
So the stalled standby's last word, from before the link stopped, passed for proof that another uplink worked.

**The fix.** A monitor says how long ago it heard each uplink's last probe. With the heartbeat's own age, that probe must lie well within the time for which the broadcaster has gone unheard.

**Test.** `FailoverSimulation.ALinkThatStallsForEveryServerMovesNothingThoughAMonitorStallsToo`.

# A broadcaster with a congested uplink never handed over (open in part)

**Found by** a model tester, on real processes. Only the broadcaster's uplink was shaped below the feed's 10 Mbit/s, behind a queue of 300 to 400 ms.
It dropped 23 to 59% of the packets, and the status said that the feed was healthy. A new terminal's read did not end, and a live one was stale for up to 43% of the time. No value was wrong.

**Cause.** Holes in the reports caused a handover only with nearby monitors, and the queue made them seem distant. Monitors that really were distant left a lossy uplink in place too.
[The deadline of a missed report](replays-use-up-the-deadline.md) did not help, since repair brought every report in time.

**Fix.** Four holes in 3 s cause a handover with distant monitors as well, once every span of 3 s has had a hole for 10 s. The waits between such handovers are those of nearby monitors.
At 4 Mbit/s behind 400 ms, which drops 57%, it now hands over after 11 s and the read ends.

**What failed on the way.** The first two rules counted the 10 s from the first four holes. The count wavers around four, and with the second rule the handover took 14 and 20 s.
To act on any holes that go on for 10 s was rejected, because each short fade at distant monitors leaves one.

**Cost.** A storm of over about 7 s at distant monitors can cause a needless handover, at most once a minute and ever more rarely.

**A regression that was kept.** A second model tester put both standbys at a site that lost 45% both ways. The sound broadcaster handed over, and the air stayed at that site for 182 to 217 s (2 of 2).
A new read timed out at 170 s where it had taken 5. With one standby there and the other off, it stayed for 61 to 73 s. Neither happened before the fix, nor at 35%. Nearby monitors did the same before.
The broadcaster's own monitor could clear it, but may hear it without the uplink. The fix stays, because the old fault never ended by itself.
`FailoverCoreTest.KeepsTheAirThoughBothStandbysShareASiteInTheRain` is a strict expected failure.

**What is left.** Reports survive far more loss than pages do, so holes are a late sign. At 7 Mbit/s behind 300 ms, which drops 29%, there were mostly 1 to 3 in 3 s, and neither of two runs handed over in 45 s.
With 200 or 2,000 updates a second, a queue that is limited in bytes dropped 58 to 78% and caused no handover in 45 to 70 s (5 of 5). It seems to let the small reports through.
In the simulation an uplink that loses 10 or 20% stays for the 60 s that were watched, with nearby monitors too. A cure needs the monitors to count lost packets and to report that in their heartbeats. That was not built.

**Tests.** `LossyLink.BehindALongQueueCausesAHandoverOnceItLasts` and `FailoverSimulation.ABroadcasterWhoseUplinkLosesTwoFifthsIsReplacedThoughTheMonitorsAreDistant` fail without the fix.
`LossyLink.ShortStormsAtDistantMonitorsCauseNoHandover` guards the other side. `FailoverSimulation.ABroadcasterWhoseUplinkLosesAFifthIsReplaced` is a strict expected failure.

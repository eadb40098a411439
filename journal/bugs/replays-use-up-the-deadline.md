# Replays through a lossy uplink used up a small report's 10 s

**Found by** the simulation, in seed 9101457 on 77b46f3d. A committed version was not on air after 10 s, with one server in trouble. It had not been acknowledged.
It was not tried on real processes.

**Cause.** A broadcaster with distant monitors bears holes for 8 s from its first replay, and on a full link the backlog makes nearby ones seem distant.
The report was 3 s old by that replay. [The last try](last-try-of-a-large-report.md) was left to another server only by the report's own size, so a small one got under a second.
That was also judged only once the monitors had heard something new, and the replay of a backlog brings nothing new for seconds.

**Fix.** At least 4 s of the deadline are left to a successor, for a takeover and a full backlog. That is judged whether or not the monitors have news.

**Measured.** On 400 kbit/s, with three loads, monitors near and far, and a broadcaster's uplink that loses 10 to 80%, 31 of 126 simulated runs missed the deadline. Now none does, and none hands over twice.

**Cost.** Loss at the monitors looks the same. In 126 runs with storms of 15 s there, handovers rose from 122 to 147. There were none up to a loss of 20%.

**Tests.** `MuteBroadcaster.OneWhoseReplaysAreLostHandsOverWhileThereIsTime` and `LinkHealthTest.ASmallReportThatReplaysDoNotBringIsLeftToAnotherServerInTime`.

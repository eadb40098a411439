# The announced cycle was over a quarter too long

**Found by** the simulation: seeds 914414 (18.9 s against 14.3) and 917233 (6.3 s against 5) at e6cc970, and seed 102 later (7.1 s against 5.6).
Terminals limit an answer's age by the announced cycle, so this put P4 at risk.

**Cause.** The sender's clock took any step between two heard reports for time on air, if it was under 0.4 s plus the whole backlog of reports.
The backlog is up to 3 s on a full link, and more in a replay. So a pause of the sender, a short cut of the link, and the silence before a takeover
all counted as time on air. An earlier change had closed this only for silences longer than the backlog.

**Fix.** A step in which the sender did not run for 0.4 s never counts, and that includes the step across a takeover. Otherwise a step may take
0.4 s, the air time of the one report that the monitors are waiting for, and up to 0.3 s for the others in its block.
With this change alone, the first two seeds pass at e6cc970 under that commit's own checker. Seed 102 passes too.

**The checker was wrong as well.** A script with ten records of 4 KB at 100 kbit/s seemed to show 40.5 s announced against 10.9 s. A trace showed
that its one page really aired whole for the first time at 55 s. The checker took any 0.5 s between two whole *blocks* for an outage, and there one block takes
longer. It had dropped 25.7 s, in all but 0.8 s of which packets were flowing. The simulation now judges an outage by packets, with the same 0.5 s. The bench and
`kestrel-lab cycles` still go by blocks, which errs on the strict side.

**What is left.** The sender hears only of whole reports. A cut of the link that is mended within the time allowed for one report still counts.

**Cost.** Each takeover or stall leaves up to one step uncounted, which can only end a snapshot early.

**Tests.** `AnnouncedCycle.IsNotLengthenedByPausesWhileReportsAreQueued` for the sender, and `SlowReports.*` for the checker.

# A standby whose clock had been slewed put the feed clock ahead

**Found by** a model tester, with a preloaded library that slews a process's clocks as the kernel does.

**How it showed.** One standby's clock was some seconds slow, and was slewed right. At a later takeover, with every clock right, stamps aired that far in the future. Writes were refused for 93 s,
and a desk that had pinned the close answered 4.1 s early with another value than a second desk's.

**Cause.** A slew moves the boot clock too. A standby keeps its highest estimate of the feed clock, so that late entries do not drag it back, and a successor takes the highest of all servers'.
So what the boot clock had gained stayed for 55 minutes for each second.

**Fix.** An estimate that is ahead of both the entry and the server's own wall clock falls to the later of those. A late entry alone still moves nothing.
A window of recent entries was rejected, since it needs a length, and a backlog that outlasts it would put the clock behind.

**Cost.** A standby whose wall clock is slow now has an estimate that is as late as its last entry. The other servers' estimates make up for that at a takeover.

**Left.** A broadcaster that is slewed still drags the feed clock with it, and a terminal that is slewed can stay stale. Both stop answers or writes, and neither gave a wrong one.

**Test.** `FeedClock.AStandbyKeepsNothingThatItsLocalTimeGainsInASlew`.

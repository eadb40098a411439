# Regular large batches kept the announced cycle at a fifth of the real one

**Found by** a model tester. With a batch of 1.2 MB every 2 s on 8 Mbit/s, a turn took 24 s, the beacon announced 5 s, and snapshots aborted after 8 s.

**Cause.** The step between two heard reports was allowed the backlog that was queued *now*. That falls to nothing as a large report leaves, so the
step then passed for an outage, and all of the report's air time was dropped. A standby allowed no time for a large block at all.

**Fix.** A step is allowed the air time of the report that the monitors are waiting for, and keeps that allowance until the report is heard. A standby
allows each block its own air time. Keeping the largest backlog of the step would have been shorter, but would have made
[the opposite fault](003-cycle-too-long.md) worse.

**Cost.** None is known.

**Test.** `AnnouncedCycle.CountsTheTimeThatLargeReportsTake`. Without the fix it announces 23.5 s for a turn of 36.9 s.

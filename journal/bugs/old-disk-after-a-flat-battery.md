# One start with a wrong clock decided later ranks

**Found by** a model tester, on real processes. It came with [the names of sites](../lineages-on-air.md).

| How it showed | Cause | Fix |
|---|---|---|
| A lone server started once with its clock 60 s behind. An earlier copy of its disk then acknowledged writes, and terminals said `old_lineage` for ever. | To start feed time afresh it wrote a permit, and every permit began a site. | That permit names the log that it follows, and is the next generation of the same site. |
| An abandoned lone site started once 30 days ahead, and took the terminals of its successor for good. | The same. A generation's number became a site's origin. | The same |
| One seeder of three was once a day behind. After any later rollback of all disks, the new lineage could be below the terminals'. | The random step was sized for microseconds, and was 14 hours of a generation's clock. | The step is at most half of what a right clock gave while the last lineage ran, which its versions show. |
| By reading: one seeder that is ahead had the same effect, for as long as it had been ahead. | The number came from the seeder's clock alone. | It comes from the median of the supervisors' clocks. |

**The options for the step.** A step of 1 never passes the clock either, but two starts from one copy with a slow clock would then always
share a number, which terminals of 0.3.0 and the names of checkpoints cannot tell apart. With the earned step the chance is one in five
times the seconds that the copy's lineage had run: 1 in 432,000 after a day, and 1 in 300 after a minute. That is the cost.

**The tests.** `test_lineage_clocks.py`, `Lineage.OfAnOldDiskIsAboveAllThatASlowClockHasGiven` and `Lineage.GoesByAClockThatNoMinorityMoves`.
[One part cannot be mended](old-disks-after-fast-clocks.md).

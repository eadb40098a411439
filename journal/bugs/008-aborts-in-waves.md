# Snapshots abort in waves when old values outgrow their share (partly fixed)

**Found by** the grid. [The earlier work](../old-values-share.md) has its figures.

**Causes, and what changed.** Twice, first reads' speed had been put before snapshots.

| Cause | Now | Test |
|---|---|---|
| A burst's old values were given up once they would wait 10 s, or two fifths of a snapshot's life, although snapshots could still have used them. | They queue for up to four fifths of that life, within the same share. | `Snapshots.WaitForTheOldValuesOfALongerBurstThatPassesTheirShare`, which was an expected failure |
| Beyond the cache the default share stayed at 0.1, so a steady load that needed a little more aborted every paused snapshot. | The default is 0.2 whenever 0.1 is too little and 0.2 is enough. | `AirPlan.RaisesTheShareOfOldValuesBeyondTheCacheRatherThanLetEverySnapshotAbort` |

**Cost.** The grid was not run again. The earlier work measured the second trade on `registry` at 30,000 updates a second: no aborts in place of all, and first reads
with a p99 of 14.1 s in place of 10.4. After a burst, pages lack the old values' share for longer, and a new snapshot's old values wait behind the queue.

**What is left.** Old values that need over a fifth of the link for long, as on `sealed` or in a tenfold burst, are still given up. There the reports take so much of the air
that no share could carry them all and keep the cycle turning. `with_snapshot` [then ends by its retries](007-retries-never-finish.md).
`KnownFault.ASnapshotNeedsNoSecondTryThoughOldValuesNeedOverAFifthOfTheAir` is a strict expected failure for the first try.

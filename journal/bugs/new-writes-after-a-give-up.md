# After reports were given up, a new write was acknowledged before terminals could read it

**Found by** a model tester, on real processes.

**How it showed.** After a blackout in which reports were given up, a new write was acknowledged in 0.3 s. A terminal that watched its record read it only after 25.3 s.

**Cause.** Terminals must hear their pages again after such a gap. Only repeats of the given-up batches waited for that.

**Fix.** The broadcaster refuses batches until every item has aired again, and no origin acknowledges one meanwhile. That fact is now part of the delivery
watermark, and so of each entry. In heartbeats alone it would have been lost at every restart of all servers, which would then have refused for a cycle again.

**The same mistake elsewhere.** `the next one is 5` tells a publisher that 4 has committed, and went out before 4 had aired. Every `ERR` that the broadcaster gives
to a numbered batch now waits for the air, and becomes `TRYAGAIN` if that is in vain. Repeats and `COMMITTED` already waited. A read shows what is committed, and says nothing of the air.

**Cost.** Such a blackout, which takes at least 6 minutes unless 28 MiB of reports pile up, is followed by one cycle without publishing. That is so even if only the monitors were deaf.
A feed that gave reports up under an earlier release refuses for one cycle after its upgrade.

**Tests.** `FailoverSimulation.AfterALongBlackoutBatchesWaitForOneCycleOfAir`, `InflightBatchesTest.ANewBatchWaitsForThePagesOfReportsThatWereGivenUp` and
`TheNextNumberIsNamedOnlyOnceThoseBeforeItHaveAired`.

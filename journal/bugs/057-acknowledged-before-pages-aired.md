# A retry was acknowledged before its pages had aired again

**Found by** a model's review, in the simulation. It was not reproduced on real processes, where it takes a blackout of
26 minutes.

**How it showed.** After reports had been given up, standbys were ready to acknowledge a retry of one of their batches
with 19 of 117 pages unaired, 23 s too early.

**Cause.** Each server waited 1.25 of its own idea of the cycle. A standby has only the planned one, which leaves out the
replay's backlog. The simulation could not see it, because it took the servers' word for what was given up.

**Fix.** No time stands in for the fact. The sender notes each page as it gives it out (`Sweep`), and takes the note back
if the air was not heard then. Groups that air by record go by their order of airing. Once every item has gone, and the
shortest cycle has passed on air, it tells the others in its heartbeats.

**On the way.** Without the shortest cycle, a feed of one record was ready within 5 s of the blackout, which an existing
test forbids. That margin is right, since terminals need beacons and models too. The figure is not in the log, because
any broadcaster can establish it again. [It is now](new-writes-after-a-give-up.md).

**Cost.** A takeover during the sweep starts it again on the successor, so such a retry can wait one more cycle.

**Test.** `LongBlackout.NoServerAcknowledgesARetryBeforeThePagesOfItsLostReportHaveAired`.

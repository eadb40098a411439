# After reports were given up, a new write is acknowledged before terminals can read it

**Open.** A model tester found it on real processes, and no fix has been tried.

**How it shows.** After a blackout in which reports were given up, a new write was acknowledged in 0.3 s. A terminal that watched its record read it only after 25.3 s.

**Cause.** Terminals must hear their pages again after such a gap. Only repeats of the given-up batches wait for that, in `InflightBatches::heard`.

**What might work.** The broadcaster could refuse new batches until the pages have aired again, at the cost of a cycle without publishing.

**Test.** `InflightBatchesTest.ANewBatchWaitsForThePagesOfReportsThatWereGivenUp` is a strict expected failure.

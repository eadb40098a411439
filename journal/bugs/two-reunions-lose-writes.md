# The slower of two `reunite` or `survive` commands discards acknowledged writes

**Found by** a model tester, on real processes.

**Promise.** `reunite` loses no update that the survivors acknowledged, and either command can be run again (docs/operations.md).

**How it showed.** On a feed of 400,000 records, `reunite` was suspended just after it had stopped the log. A second one brought the feed back, and a write was acknowledged.
The first was then resumed. It ended with status 0, and the feed was healthy without that write. `survive` did the same.
If the first `reunite` was killed instead, nothing was lost. In three other runs, one of them of 0.5.0, the first command failed instead.

**Cause.** `Restoration::begin` takes a lineage above whatever the servers hold by then. The order does not name the log that was stopped, so a server obeys it although it has gone on since.

**Fix.** The order names the stop in which each server's disk was read, and a server obeys it only while it is still in that stop.

**Test.** `test_the_slower_of_two_reunions_discards_no_write`.

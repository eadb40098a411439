# Reads may never end past the loss that FEC covers (open)

**Found by** the grid, at 10% and 15% steady loss.

**Cause.** Parity and repair are sized for `design_loss`, and a terminal cannot ask for more. Past that, pages arrive only by luck, and reports are lost faster than repair brings them back.

**What was tried.** No fix was attempted in this round. [The earlier work](../page-code.md) has the codes that were compared.

**Test.** `BadWeather.AReadEndsUnderHeavySteadyLoss` is a strict expected failure. It is a small feed at 1 Mbit/s with the least cache, and not the grid's own cell. It loses 30% of the packets. At 15% the read ends, as `AReadEndsLateAtTwiceThatLoss` shows.
The same read ends at 1% steady loss, and here it has not ended after eight times as long.

**The caller is told** from the first gap that is given up. That took 7.3 s in the test, past its limit of 6 s. The gap had been given up after 2.4 s, but the read
said so only while the terminal was live, which in such loss it seldom is. It now says so during the next gap too, and the test's limit holds.
With a cache of 64 MB the same read ended in 48 s.

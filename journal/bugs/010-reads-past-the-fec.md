# Reads may never end past the loss that FEC covers (open)

**Found by** the grid, at 10% and 15% steady loss.

**Cause.** Parity and repair are sized for `design_loss`, and a terminal cannot ask for more. Past that, pages arrive only by luck, and reports are lost faster than repair brings them back.

**What was tried.** No fix was attempted in this round. [The earlier work](../page-code.md) has the codes that were compared.

**Test.** `BadWeather.AReadEndsUnderHeavySteadyLoss` is a strict expected failure. It is a small feed at 1 Mbit/s with the least cache, and not the grid's own cell. It loses 15% of the packets.
The same read ends at 1% steady loss, and here it has not ended after eight times as long.

**The caller is told** from the first gap that is given up, and no longer only from the third. In the test that was 5 s after the weather and the read began.
Once the other changes of 0.4.0 were merged it was 7.3 s, past the test's limit of 6 s. Which change did that was not traced. Under steady
loss the first such gap comes by chance, so nothing bounds the wait. The limit stands, as a second strict expected failure in the same test.

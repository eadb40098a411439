# Reads of a busy feed never end in 200 ms bursts of loss (open)

**Found by** the grid, on `sealed`.

**Cause.** By the earlier work, reports leave repair so little air and memory that some bursts are not mended, and each of those makes a read start its turn again. It was not traced anew.

**What was tried.** No fix was attempted in this round. [That work](../report-rows.md) has the figures.

**Test.** `BadWeather.AReadOfABusyFeedEndsThroughShortBursts` is a strict expected failure. It is a small feed at 1 Mbit/s with the least cache, and not the grid's own cell. It loses 200 ms in every 5 s.
The same read ends at 1% steady loss, and here it has not ended after eight times as long.

**The caller is told** from the first gap that is given up, and no longer only from the third. In the test that is 7 s after the weather and the read begin.

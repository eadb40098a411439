# Reads starve on a full, slow link with fades (open)

**Found by** the tests of admission, at 4 Mbit/s.

**Cause.** By the earlier work, a full link leaves pages and repair only their least shares, so a turn is long and a short fade may not be mended. It was not traced anew.

**What was tried.** No fix was attempted in this round. [That work](../admission.md) has the figures.

**Test.** `BadWeather.AReadEndsOnAFullLinkWithShortFades` is a strict expected failure. It is a small feed at 1 Mbit/s with the least cache, and not the grid's own cell. Publishers offer more than the link carries, and it loses 200 ms in every 3.1 s.
The same read ends at 1% steady loss, and here it has not ended after eight times as long.

**The caller is told** from the first gap that is given up, and no longer only from the third. In the test that is 3 s after the weather and the read begin.

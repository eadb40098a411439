# Reads never end in a storm (open)

**Found by** the grid, on `brief` and `sealed`.

**Cause.** A gap that outlasts repair makes a read start again, and beyond the cache a read needs a whole turn. If such gaps come in every turn, it never ends.

**What was tried.** No fix was attempted in this round. [The earlier work](../report-rows.md) has what repair can and cannot close.

**Test.** `BadWeather.AReadEndsThoughFadesOutlastRepairInEveryTurn` is a strict expected failure. It is a small feed at 1 Mbit/s with the least cache, and not the grid's own cell. It fades for 3 s in every 15.
The same read ends at 1% steady loss, and here it has not ended after eight times as long.

**The caller is told** from the first gap that is given up, and no longer only from the third. In the test that is 14 s after the weather and the read begin.

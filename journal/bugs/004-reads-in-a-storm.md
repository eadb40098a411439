# Reads never end in a storm (open)

**Found by** the grid, on `brief` and `sealed`.

**Cause.** A gap that outlasts repair makes a read start again, and beyond the cache a read needs a whole turn. If such gaps come in every turn, it never ends.

**What was tried.** [The earlier work](../report-rows.md) has what repair can and cannot close. The test's read does not end in a cache of 64 MB either: its fades take
a fifth of the reports, and repair runs at about a fifth of their rate. Airing only which records a gap changed would not end it. Each such gap
spoils a share of the read's records, and the next comes before those have all aired again.

**Test.** `BadWeather.AReadEndsThoughFadesOutlastRepairInEveryTurn` is a strict expected failure. It is a small feed at 1 Mbit/s with the least cache, and not the grid's own cell. It fades for 3 s in every 15.
The same read ends at 1% steady loss, and here it has not ended after eight times as long.

**The caller is told** from the first gap that is given up, and no longer only from the third. In the test that is 14 s after the weather and the read begin.
In a cache of 64 MB a gap is held for 16 s before it is given up, and the read said only that it was repairing for 59 s. It now names the fades as soon as the first has ended.
A further sign for `weak_signal`, that repair falls further behind at each fade, was built and dropped: it came no sooner than the third gap that is given up.

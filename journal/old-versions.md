# Where old versions air, and whether a declared read should use them

All runs here are from `lab/measure/scripts/weather_runs.py`, on `market` at scale 0.25 with a cache of 10 MB. There was one of
each, at a load average of 300 or more, and none broke a promise.

## Beside the current values, or on a disk of their own

The rival is 8ea88e1, on the product's 0aa95c4. Each airing of a page is followed by its differences from every mark, and
there is no history disk. Left at that, a pin would wait 43 s for reference data that had not changed, so windows vouch
for unchanged pages. It does not cover groups that air as rows. The run is `history-0.05`, with 163 pins.

| | A disk of their own (d927397) | Beside the values |
|---|---|---|
| Old versions, of the bytes aired | 4.6% | 7.5% |
| Old versions, of the link | 4.3% | 5.6% |
| A pinned snapshot, median and p99 | 51 and 102 s | 48 and 119 s |
| Aborts | 0 | 0 |
| 500 new whole records, p99 | 14.5 s | 18.4 s |
| Packets a second that the sender reached | 772 | 618 |

This is a poor comparison. The rival's sender was short of processor time and reached a fifth less air, which is enough to
explain its main number. What does stand is that it gave no quicker pins for more air, and that its share is not the
operator's to fix: it grows with the marks' number and age, and every byte of it lengthens the turn of the page that it
follows. So old versions keep their own disk.

## Racing a mark against rolling forward

A declared read rolls forward, and a gap that is not repaired makes it start again. A pinned read keeps its records
through gaps. On paper, running both and taking the first answer cuts the p99 under repeated fades from 98 to 54 s.

The rival is 87cf614, on d927397. The bench's terminal runs each first read plain, and also pinned to the next mark. Twelve
terminals lose the signal for 3 s at a time, from 70 s until about 200 s.

| A fade every | Wait, median and p99 | Rolling forward | Racing |
|---|---|---|---|
| 15 s | 500 prices | 91 and 141 s | 91 and 141 s |
| | 500 whole records | 136 and 176 s | 136 and 175 s |
| 30 s | 500 prices | 4.7 and 21.4 s | 4.6 and 21.6 s |
| | 500 whole records | 136 and 175 s | 136 and 175 s |

The mark won no read at all, and racing took 5 to 13% more processor time. It is not in the product. Since no mark ever won,
the rival's code for a win never ran.

From the code we see two reasons. A busy feed has one mark a minute, so the pinned read starts half a minute behind. And a
pin captures a record only when all of its groups are in hand at once, while a gap empties every record in hand. With
groups on disks of 18 and 43 s, some of the 500 never have all their groups inside one clear spell. Capturing group by
group might let a mark win, and was not built. A win would also be an answer up to a minute old, and older than what the
terminal's watches have already given, which a declared read promises never to be.

The runs exposed a limit that matters more than the race. While fades come faster than a disk turns, reads that need that
disk do not finish: those waits of 136 s end only because the fades do. [weather.md](../docs/weather.md) states it.

## What the bench's pins do not show

At a share of 0.005 a pass over the history should take minutes, yet the median pin still ended in 51 s, and only a third of
the attempts aborted. We think that the bench's second step often opens while the terminal is still at the mark, and so
needs no history. If so, a caller that pauses between its steps aborts more often than the curve says, and the waits above
are mostly the wait for a mark. We did not confirm this.

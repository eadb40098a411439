# What a waiting read is told

## The problem

The demo's first valuation said "about 25 s to go" and came in under 6 s. So the forecasts were held against the waits that
followed: `market` at scale 0.05, terminals started together behind 0 to 35% independent loss, four reads each, one run for each
design, at a load average of 50 to 120. The figures below were taken two fifths of the way through each wait.

The first design multiplied a disk's period by the share of the read that was missing, and changed to a formula for loss above
0.5% of the pages. It had three faults:

- The blocks that were under way at power-on counted as loss. A clean line was said to be "spoiling 1% of the pages".
- Records that were cached already shortened the forecast for the rest, which are spread over a whole turn whatever their number.
- A terminal cannot know that a missing key is on the hot disk, so it always assumed the slow one.

| Read, with no loss | First design: told, and real | Now |
|---|---|---|
| 500 new prices | 47 s, 16 s | 18 s, 18 s |
| 400 hot records | 84 s, 10 s | 10 s, 10 s |
| 500 new whole records | 45 s, 33 s | 49 s, 35 s |
| 5 whole records | 49 s, 19 s | 45 s, 18 s |

## The choice

One curve now serves every loss: each turn leaves the lost share of the missing records missing. A read remembers the most that
it has lacked, finds its place on that curve, and is told the rest. It is given the hot disk's period only while its records come
at two thirds of that disk's pace or better. Loss is named when it lengthens the wait by a quarter.

Extrapolating the read's own pace alone was not built. It says nothing until records come, and under loss the last few take
most of the wait.

Loss was first worked out from lost packets, at three to a page. Frames can be eleven packets long, so it is now the share of the
frames' bytes that could not be used. The table was measured before that change, which does nothing on a clean line.

A read of a few records is told most of a turn until one comes, unless pages near them are cached.

## The last few records

At 12% loss a read that lacked 8 records was told 13 s, and ended in 0.8 s. The test was moved to 16%, which hid the fault. The curve
spreads what is missing evenly over a turn, but the last records lie in one or two spoilt blocks. Their place can be known: a cached slice's
version tells when it aired, and a missing one airs between its neighbours. So a read that lacks up to 32 records of one group is told when their
slices come round, with the median number of further turns. The mean would be wrong both when all come and when one is lost again.

| Forecasts within a factor of two, every 0.5 s of that stage, 12 seeds | 12% loss | 16% loss |
|---|---|---|
| The curve | 44% | 51% |
| Neighbours, by the announced period | 67% | 54% |
| Neighbours, by the turns that the terminal sees | 83% | 67% |

The announced period is a bound, and was about a second too long. No forecast can always be right here: a slice that is due in a second
takes a turn more if it is lost again. At 12% loss, forecasts that were under half of the wait rose from 2% to 10%, and those over double fell from 55% to 7%.
Where the neighbours are not cached, or disagree, the curve still serves.

## Fades and gaps

Pages that a fade took were expected at once, since few were missing and the blocks that were heard had lost nothing. The meter now
remembers about a cycle and counts silences too, and after one a read is told at least half a turn. A silence of over 15 s is an outage,
and starts the meter afresh. A read in a gap was told nothing. It is now told the repair packets that are still lacking, over the rate at
which they are being announced.

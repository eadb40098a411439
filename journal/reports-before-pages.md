# A full cache mends reports before pages

## The problem

`BadWeather.AReadEndsLateAtTwiceThatLoss` began to fail once the log of rows and the declared link were both in. It reads 100 records at 15% loss, in a cache of 256 KB, on a link that reports half fill.
A report that is given up voids what a read has collected, and that happened about every 20 s. Other seeds showed that the test had passed by luck: at b6a0c839, the last commit that passed it, 15 of 36 reads did not end in time.
It passed again a few commits later, by the same luck. But the changes had made things worse: at 12% loss, 2.6 reports were given up in 100 s, where it had been 1.7.

## What was tried

The figures are simulated, at 15% loss unless they say otherwise.

| Guess | Trial | Result |
|---|---|---|
| The new plan of repair is weaker. | The old plan in the new tree | No change: 2.7 reports given up in 100 s at 12% loss, against 2.6 |
| Repair is too slow. | 1.6 times its air | All of six reads ended, but repair then passes `repair_share`, and takes over a quarter of the pages' air in any weather. |
| Lost seals take whole blocks. | Four spare seals | All of six ended, in up to 305 s. |
| The window of 0.9 s is too short. | Twice the window | Worse: none of six ended. That pointed to memory. |
| The terminal lacks memory. | The same air, and a cache of 400 KB | 1.2 given up in 100 s at 12% loss, from 2.6 |

A count of the savings then showed the cause. The receiver held about 100 KB for lost pages, and the cache gave up the reports in repair's window before it touched those.
A lost page costs one more turn for its own records. A lost report costs every read all that it has.

## The choice

While a report awaits repair, the receiver's unsolved pages now go before the rings, as far as they take over a third of the cache. That saving existed already, for a snapshot at stake.

| | Reads that ended in time | Mean wait, s, cut at 320 | Reports given up in 100 s |
|---|---|---|---|
| b6a0c839 | 21 of 36 | 230 | 4.9 |
| With the log of rows and the declared link | 18 of 36 | 220 | 5.6 |
| Unsolved pages always go first | 48 of 48 | 68 | 1.7 |
| They go first while a report awaits repair | 48 of 48 | 71 | 1.8 |
| **The same, but they keep a third of the cache** | **48 of 48** | **79** | **2.0** |

The rule with no floor failed `BadWeather.AReadEndsOnAFullLinkWithShortFades`, and that was no chance. In a fade the pages' sums are useful, where at 15% loss they are hopeless.

| What unsolved pages keep | Median wait of ten reads in fades of 200 ms, s | Longest of seven reads at 15% loss, s |
|---|---|---|
| All, as before | 12 | Over 320 |
| 40% | 12 | 209 |
| **A third** | **12** | **122** |
| A quarter | 21 | 122 |
| A sixth | 41 | 122 |
| Nothing | 40 | |

The third was chosen on those two feeds, both with the least cache. Larger caches were not measured.
Both old tests are as they were, and a new one tries six more seeds at 15% loss.

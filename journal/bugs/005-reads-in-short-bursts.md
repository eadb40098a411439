# Reads of a busy feed never ended in 200 ms bursts of loss

**Found by** the grid, on `sealed`.

**The small case.** A feed of 1 Mbit/s with the least cache, whose reports take half of the link, lost 200 ms in every 5 s. Nearly every burst was a gap
that was given up, so a read of 100 records did not end in 600 s. At 7% steady loss it took 232 s, against 23 s at 1%. The manual promises both.

**Causes,** by a trace of each gap that was given up.

| Cause | Now |
|---|---|
| Unless first reads waited over 17 s, the window was a fourteenth of the cache: 0.3 s of reports. | It is at least 2 s of them, up to 4 MB. |
| At 45% of the least cache, the window left no room for models and arriving packets. The terminal dropped its start, and had to solve for that too. | It is at most half of what is left after 100,000 bytes. |
| Reports stayed in their blocks unless the window held eight, so a few lost packets cost 0.3 s of reports. | Four are enough, and a block takes at most a sixteenth of the cache, in place of an eighth. |

**What was tried,** one run of 150 s each, with bursts every 5 s.

| Change | The read |
|---|---|
| The longer window alone | Did not end, and nor did it at 7% loss |
| With rows from four blocks on | Did not end. At 7% it ended in 40 s. |
| With that, a shorter hold for blocks, or blocks of a sixteenth or a twenty-fourth | Did not end, but once at 150 s |
| A window of 27% of the cache, rows from three blocks on, and blocks of an eighth | Did not end |
| The same with blocks of a twenty-fourth | Ended in 24 s, but publishers got 37% of the link in place of 48% |
| A least window for a quiet second section | No fewer gaps were given up, so it was dropped |
| **The three changes above** | Ended in 24 to 31 s in six runs, and in 24 to 38 s at 7% in three |

**Cost.** In that feed publishers get 44 to 45% of the link in place of 48%. Only feeds that plan for under 6 MB have smaller blocks. A busy feed that plans for under 56 MB may keep up to 4 MB of
reports in place of pages.

**`sealed` at full size** had another cause. The bursts come at random, and a sum is of use only once there are as many as all the rows that are missing. At the least speed
of 0.12, a run of bursts kept that from happening for 18 s about once in 240 s, and the gap was then given up. A read needs over 150 s without that. The least speed is now 0.2.
These are single runs of the grid's cell with two terminals and 100 reads.

| Least speed | Such gaps given up | Whole records: median, p99 | From power-on | Watch, p99 | Announced cycle |
|---|---|---|---|---|---|
| 0.12 | 4 | 163, 371 s | Past the grid's patience | 2.4 s | 186 s |
| 0.2, with a patience of 800 s | None | 167, 500 s | 416 s | 0.68 s | 197 s |

Every read ended at 0.2, but the p99 was worse in this pair, since lost pages still cost whole turns. At the grid's usual patience it shows as "never". The turn is about 6% longer
on `sealed`. Its other cells were not run again.

**What is left.** A terminal that is short of memory also drops the window of a quiet second section, and then gives up that section's gaps. No read needed that section in these runs.

**Tests.** `BadWeather.AReadOfABusyFeedEndsThroughShortBursts` was an expected failure. `AReadEndsAtTheMostSteadyLossThatTheManualAllows` is new, and so is
`RepairPlan.OutrunsARunOfBurstsHoweverLongFirstReadsWait`.

# A new terminal can have an acknowledged write late

**Found by** reading, as a fault of a terminal's first second. A simulation then showed that it lasts for the whole window of repair.

**Cause.** A long sum takes rows from the whole window, which is 17 s by default. The monitors have those, so they mend a short cut of the uplink before a replay is ordered, and the write is acknowledged.
A new terminal must solve for every row from before its start too. On a busy feed the sums are too few for that, so it waits until those rows have left the window. It reports a gap meanwhile, and gives no wrong answer.

It is within P1: the terminal held the record, and lost nothing that a monitor heard while it listened. A saved cache does not help, since the window is not saved. A terminal that has given a fade up lacks rows in the same way, but that one has lost something.

These are the seconds from the acknowledgement to the answer, for cuts of 20, 40 and 80 ms. The feed has 30,000 records and about 60 kB of reports a second on 4 Mbit/s, and the terminal starts from a saved cache. Each is one run.

| It has listened for | Window of 17 s | Window of 9 s |
|---|---|---|
| 1.5 s | 1.2, 2.3, **14.5** | 1.3, 7.1, 7.1 |
| 3 s | 0.1, 0.1, **12.5** | 0.1, 0.1, 5.1 |
| 8 s and 20 s | 0.1 or less | 0.1 or less |

With an empty cache it took 11.1 s after listening for 5 s. With a third of those reports, or a fifteenth, it took 5.2 s at most. After 0.6 and 0.9 s the terminal held none of the 300 records that were tried, so the case of the first second still rests on reading.

| Option | Outcome |
|---|---|
| The monitors do without long sums, so that any hole which needs them is replayed | Tried, as one line in `Monitor::count` that passes over `Flow::kLongSums`. All 12 cuts were then answered within 0.5 s, and up to 3% of loss on the uplinks it cost nothing that showed. But in single runs of a minute, handovers rose from 0 to 3 at 7% and from 2 to 4 at 12%, and the p99 of acknowledgements at 7% from 0.12 to 0.47 s. A run of 90 s without the change had 2 handovers and 0.30 s there. At 20% the median rose from 0.10 to 0.25 s. `TheAirLeavesAWetSiteForADryOneWithNoWriteRefused` and `OneWhoseReplaysAreLostHandsOverWhileThereIsTime` failed. Not kept. |
| The same for only the first hole in a window | It needs a threshold, and leaves every later hole as it is. Not built. |
| The monitors say which reports needed long sums, and the sender repeats just those in the same stream | It would hold up no acknowledgement and set no disk back, so it is the one to try next. It changes what the servers tell each other. Not built. |
| Some sums over a shorter window | A frame has one long window, by which terminals of 0.6.0 decide what to keep. Not built. |
| A default window of 9 s | Every fade of 9 to 17 s would cost a reload. It is left to the operator. |

**Seen on the way.** At 12% loss on every uplink, the simulation's checker twice in a minute saw an acknowledgement before its own receivers had that report. In the one that was traced they had it 40 ms later.
A monitor can thus solve a hole a few packets before another receiver of the same air. That is far within P1, but a seed may fail on it. The second test above failed with the same message.

**Tests.** `NewListener.HasAWriteInTimeThoughItsReportWasCutShort` is an expected failure, and `NewListener.HasItInTimeIfTheWindowOfRepairIsShorterThanTheDeadline` shows the remedy.

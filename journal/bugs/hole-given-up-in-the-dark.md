# A terminal gave up a hole while no replay could reach it

**Found by** a model tester, on real processes with 600 updates a second on 1.5 Mbit/s. The uplink was dead for 6 s, worked for 0.1 s, and was dead for 20 s more.
A write was acknowledged 0.8 s after that, and a standing watch showed it 58 to 64 s later. A fade of 90% for 26 s on 3 Mbit/s gave 24 s. No value was wrong.

**Cause.** A report from past the hole started the terminal's wait of 12 s for a replay, and that wait ran while little or nothing could be heard.
The terminal skipped the hole and ignored the replay, so its pages stayed suspect until they aired. The monitors heard the replay, and the servers acknowledged.

**Fix.** No hole is given up for want of time while no packet has come for 0.3 s, and such a silence counts against no patience, but for its first 0.3 s.
The wait for a promised replay runs only as fast as reports are heard: with one in five, it lasts a minute.
It is five times as long until reports have come without a loss for 12 s in all, counting only spells of a second or more.

**What was rejected.** Waiting for as long as beacons promise a replay would hold a terminal that had a fade of its own for as long as the monitors are deaf.
Leaving out silence alone mended the simulated fade of 90%, but not those of 70 to 85%.
The first version judged darkness by arrival times alone, so a terminal that was over 0.3 s behind its socket would have given up no hole.
The second excused every such silence whole. A model tester found that on a link which delivers every 0.35 or 0.5 s, 8 of 8 terminals then never gave up a hole, and their watches hung.
Counting the first 0.3 s of every silence mended that, and failed `FadingUplink` at 70 and 90%. The third counted it only while no replay was promised,
and such a link then waited for as long as the monitors were deaf. `FadingUplink` had passed narrowly, because each try of a replay raises the share of reports heard.
In 192 simulated fades of 50 to 95%, for 26 or 40 s, the third version gave up a hole in 47, and the fourth in none.
The fourth [held a terminal that lost a report only now and then](replay-awaited-through-short-fades.md).

**Cost.** A terminal in heavy loss of its own waits longer for a replay that may not cover its hole, but only while the monitors miss reports too.
If it loses a report in every second, that is a minute or more in place of 12 s. With deaf monitors, a link that delivers every 0.35, 0.5 or 1 s answers after 17, 23 or 44 s. A fade that lets some reports through for minutes [still outlasts the wait](hole-given-up-in-a-long-fade.md).

**Tests.** `BunchedLink.AHoleThatNoReplayCoversIsGivenUpThoughTheMonitorsStayDeaf`, `FadingUplink.CostsNoneThoughItOutlastsManyTriesOfTheReplay`,
`Repair.WaitsLongerForAPromisedReplayWhileReportsAreLostButNotForEver`, `BunchedLink.AHoleThatNothingWillFillIsGivenUp`, `FlickeringUplink.CostsATerminalNoReportThatIsSentAgain` and `FadingUplink.CostsATerminalNoReportThatIsSentAgain`.

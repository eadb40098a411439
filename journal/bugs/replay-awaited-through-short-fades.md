# Short fades made a terminal wait a minute for a replay that missed its hole

**Found by** a model tester. After a fade of 25 s, with deaf monitors and further loss, a terminal was stale for 86 to 93 s. Before 3c814565 that was 38 to 41 s. No value was wrong.

**Cause.** [The longer wait for a replay](hole-given-up-in-the-dark.md) held while any report had been lost within 12 s, so one short fade in 12 s kept it up.
The monitors had gone deaf after the terminal's fade began, so no replay reached back to its hole.

**Fix.** The 12 s without a loss need no longer be in a row. Every spell of a second or more counts, since a replay would have got through in it.
A spell ends with the newest report that was heard, so silence is no calm. The rule says only when a hole is given up, and not what is served.

These are simulated seconds from the start of that fade to the next answer. The monitors go deaf 5 s or 20 s into it.

| Further fades | With no longer wait | 3c814565 | Now |
|---|---|---|---|
| None | 39, 39 | 39, 39 | 39, 39 |
| 0.5 s in 10 s | 39, 40 | 87, 77 | 39, 40 |
| 0.5 s in 5 s | 40, 41 | 90, 93 | 40, 41 |
| 1 s in 5 s | 42, 42 | 101, 98 | 42, 42 |
| 0.5 s in 2 s | 50, 42 | 103, 101 | 50, 44 |

**What failed on the way.** Each rule also met fades of the uplink of 50 to 95%, in which no hole may be given up. With no longer wait, 68 of 198 had one.
A wait that ran as fast as reports were heard at their first airing gave one up in 36. With the square of that share it was 1, but the table's waits were up to 76 s.
Spells that ran on through silence gave one up in 22 of 55 fades of 40 s.

**Cost.** A terminal that loses a report in every second still waits a minute or more while the monitors are deaf.
`OwnFade.NorDoesAReportThatIsLostInEverySecond` is a strict expected failure for that. The beacon would have to say how far back the replay reaches, which was not built.
A shared link that flickers may now cost a gap. With 0.5 s down after each 1.4 s, a model tester's terminal gave up one hole where the earlier build's gave up none, and both fell 33 s behind.
That was one pair of runs. In 20 simulated flickers the count of holes given up was the same with no calm counted at all, so the rule stays.

**Tests.** `OwnFade.ShortFadesAfterItDoNotProlongTheWaitForAReplayThatMissesItsHole` and `Repair.WaitsNoLongerForAPromisedReplayIfReportsAreLostOnlyNowAndThen`.
`Repair.WaitsLongerForAPromisedReplayWhileReportsAreLostButNotForEver` lost a report every 2.5 s, which is this bug's case. It now loses one in every second, within the same bounds.

# A clock that was set right by over 160 s was ignored, and old prices passed as fresh

A model tester found it on real processes, with one process's clocks shifted. It broke P4.

**How it showed.** In both cases a control with 100 s held.

| Case | Seen |
|---|---|
| A terminal starts with its clock 170 s slow, on a link that is 170 s late. The clock is then set right. | 3 of 3 daemons were still live 20 s later, and gave prices 170 s old as 0.2 s old, with no warning. |
| A machine is paused for 170 s. Its boot clock stands still, and its wall clock is right when it resumes. The link is never late. | 3 of 3 daemons gave 41 to 44 such answers each, until the first packet or 600 ms of silence. No real virtual machine was used. |

**Cause.** `TerminalClock::follow_step` ignored a step to more than 160 s ahead of the air. So the later the link, the surer it was hidden.
It also ignored a step forward that was over half of a positive correction, and yet left the wall clock behind the air: with a correction of 600 s, a pause of 400 s.

**Fix.** Every step forward is followed. A terminal cannot tell a right one from a wrong one, and a right answer comes first.

Dropping the limit alone would have left terminals stale for good. A large step voids the correction, and a step back to more than the bound
behind the air is ignored. So a clock that had a correction, or that was put back a few seconds too far, would have stayed an hour ahead.
The terminal therefore keeps what its steps forward changed until the air bears the clock out. A step back by over half of them takes them back
whole, with the correction, and only the rest of that step is judged.

**Cost.** A terminal whose clock jumps over 160 s ahead is stale until the clock is put back. A slow clock that is set forward by hand, and left more than the
bound short of the feed, now adds that step to ages until it is set right.

**Tests.** In `TerminalClock`: `AClockThatIsSetRightShowsALagOfAnyLength`, `APauseThatOnlyTheWallClockCountsShowsAsAgeAtOnce`,
`AWrongStepForwardStopsATerminalOnlyUntilItIsPutBack` and `AStepForwardNeedNotBePutBackExactlyAndThenHidesNoLag`.
The simulation never showed a step to a running terminal. It now shows each step forward, allows no answer while the clock is far ahead, puts the clock back, and then demands answers.

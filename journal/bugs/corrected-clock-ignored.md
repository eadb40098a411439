# A clock that is set right by over 160 s is ignored, and old prices pass as fresh

**Open.** A model tester found it on real processes, with one process's clocks shifted. No fix was tried. It breaks P4.

**How it shows.** In both cases a control with 100 s held.

| Case | Seen |
|---|---|
| A terminal starts with its clock 170 s slow, on a link that is 170 s late. The clock is then set right. | 3 of 3 daemons were still live 20 s later, and gave prices 170 s old as 0.2 s old, with no warning. |
| A machine is paused for 170 s. Its boot clock stands still, and its wall clock is right when it resumes. The link is never late. | 3 of 3 daemons gave 41 to 44 such answers each, until the first packet or 600 ms of silence. No real virtual machine was used. |

**Cause.** `TerminalClock::follow_step` ignores a step to more than 160 s ahead of the air. So the later the link, the surer it is hidden.

**What might work.** A terminal could follow every step forward, or be stale while it ignores one. The README's advice to restart rests on
[an earlier fix](ignored-step-hides-late-link.md), and was not run for these cases.
Either costs what `AWrongStepNeitherStopsARunningTerminalNorHidesALag` and the simulation demand today: that a terminal goes on
answering after its clock has jumped hours ahead.

**Test.** `TerminalClock.AClockThatIsSetRightShowsALagOfAnyLength` is a strict expected failure for the first case.

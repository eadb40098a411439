# An ignored step of the clock was saved, and hid a late link

Found by a model tester. The wall clock jumped 170 s ahead, and the terminal was restarted with the right time on a link
that was 90 s late. An answer 90 s old said 60 ms.

**Cause.** The step was saved as a correction of -170 s, which the next run applied to the mended clock.

**Fix.** A step forward is left out of the saved correction, and a step back stays in it. Either way the next run has
the later of the two possible times. It cannot do better: a clock that is still fast on a prompt link looks exactly like
a right one on a late link.

**Cost.** A terminal that restarts with its clock still over 160 s fast is stale with `clock_skew` until the clock is
set. After a step back that has been undone, it still needs `--trust-clock`.

A step forward is [now always followed](corrected-clock-ignored.md), so this concerns only one that comes just before a save.

**Test.** `TerminalClock.AStepThatComesJustBeforeASaveIsNoCorrection` and `TerminalClock.AnIgnoredStepHidesNoLagAfterARestartWhetherOrNotItWasUndone`.

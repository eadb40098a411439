# A repair that does not end was not called a weak signal

**Found by** `python3 -m audit --scenario storm --scale 0.02 --terminals 3 --rate-factor 4 --cache-factor 4`, in 2 of 2 runs.

**How it showed.** A terminal that lost 65% of its packets was stale for 34 s, until the loss ended. Its cause stayed `gap`, with "packet loss is spoiling 90% of the pages: repairing it from the air",
where the manual promises `weak_signal`. No answer was wrong, and every other promise was kept.

**Cause.** `RepairWatch` said that it was losing only if the packets that it lacked grew in four of five seconds. Where repair about keeps pace, they neither grow nor run out.
At 35% loss the cause changed between `gap` and `weak_signal` seven times in 40 s.

**Fix.** It also counts the seconds that lost a report's seal since the stream was last up to date. A seal has so many copies that only heavy loss or a fade takes one, and a fade shows in one second.
Four make a weak signal, until the stream catches up or six seconds lose none.

**A kindred fault.** At 90% loss, each report that got through made a terminal say for 3 s that it was tuning in. After such a drought, reports must now come steadily for a second.

**Tests.** `EndlessRepair.IsNamedAWeakSignal`, `HopelessWeather.AReadAtThirtyFivePercentLossEndsOrSaysThatItCannot` and `Weather.ASignalTooWeakForAnyReportIsNamedWithoutABreak` were expected failures.

The test at 35% passed with this fix on its own branch, and failed again once that had met the other changes of the air and the terminal. It is still an expected failure.

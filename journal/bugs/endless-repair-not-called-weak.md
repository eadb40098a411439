# A repair that does not end is not called a weak signal

**Found by** `python3 -m audit --scenario storm --scale 0.02 --terminals 3 --rate-factor 4 --cache-factor 4`, in 2 of 2 runs.

**How it shows.** A terminal that lost 65% of its packets was stale for 34 s, until the loss ended. Its cause stayed `gap`, with "packet loss is spoiling 90% of the pages: repairing it from the air",
where the manual promises `weak_signal`. No answer was wrong, and every other promise was kept.

**Likely cause,** from the code alone. `RepairWatch` says that it is losing only if the packets that it lacks grew in four of five seconds. Where repair about keeps pace, they need neither grow nor run out.

**Fix.** It is also losing once it has been behind for ten seconds in a row, and lacks as much as at their start. A fade starts that count again. It costs nothing.

**Tests.** `EndlessRepair.IsNamedAWeakSignal` and `HopelessWeather.AReadAtThirtyFivePercentLossEndsOrSaysThatItCannot`. The audit's scenario was not run again.

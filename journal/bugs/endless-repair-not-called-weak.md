# A repair that does not end is not called a weak signal (open)

**Found by** `python3 -m audit --scenario storm --scale 0.02 --terminals 3 --rate-factor 4 --cache-factor 4`, in 2 of 2 runs.

**How it shows.** A terminal that lost 65% of its packets was stale for 34 s, until the loss ended. Its cause stayed `gap`, with "packet loss is spoiling 90% of the pages: repairing it from the air",
where the manual promises `weak_signal`. No answer was wrong, and every other promise was kept.

**Likely cause,** from the code alone. `RepairWatch` says that it is losing only if the packets that it lacks grew in four of five seconds. Where repair about keeps pace, they need neither grow nor run out.

**Test.** `EndlessRepair.IsNamedAWeakSignal` is an expected failure. At 1 Mbit/s and 65% loss, three draws of three went 43 s or more with the terminal neither live nor weak, and one with
twice the updates went over 100 s. Each had given up a gap, so a terminal that never catches up after a skip is of this kind too.

**No fix was tried.** A limit on how long a repair may go without gaining would be the thing to try, against the audit's "No false weak signal".

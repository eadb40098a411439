# A pin by time aborts in a fade that repair covers (partly fixed)

**Found by** a model tester. In a cycle of 11 s, a fade of 14 s was repaired, and the pin aborted with `too_old`. It was under two real cycles old.

**Cause.** A terminal knows only the announced cycle, which may be a quarter too long. So it allows 1.6 of those.

**Why a pin gets no longer life.** Any longer allowance breaks P4 whenever the announcement is too long. A fix needs the beacon to carry a lower bound on the
real cycle, which changes the air, and it was not built. Past two real cycles P4 must win in any case. The manual now names the exception.

The beacon announces the oldest item's wait and an eighth more, so a terminal could take eight ninths of it for that bound, and allow 2 waits in place of 1.8.
That was weighed and not done. It would use up all the slack that covers a sender's overstated wait, which seeds have shown
[several times](../announced-cycle.md), and so trade an abort for an answer that is too old.

**What was done.** Much of that pin's life went on the repair, at 3.3 s of the gap a second. Where two turns are shorter than the window and its
repair, repair now gets 6% of the link, within `repair_share`, even if the pages could use it. A fade of 12 s is then repaired in 1.6 s in place of 3.6. The tester's case passed on real processes, and failed before, in one run each.

**Cost.** On such feeds, whose turn is under about 13 s, a turn is about 5% longer by arithmetic. One reading of the announced cycle in the tests' rig was 8% longer.

**What is left.** A pin that is between 1.8 and 2 real cycles old, less the clock bound, still aborts.

**Tests.** `LongFade.APinByTimeOutlivesOneThatLeavesItThreeSecondsForRepair`. `LongFade.APinByTimeLastsTwoRealCyclesWhileRepairCoversTheFade` is an expected failure for what is left.

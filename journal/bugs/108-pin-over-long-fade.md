# A pin by time aborts in a fade that repair covers (open)

**Found by** a model tester. In a cycle of 11 s, a fade of 14 s was repaired, and the pin aborted with `too_old`. It was under two real cycles old.

**Cause.** A terminal knows only the announced cycle, which may be a quarter too long. So it allows 1.6 of those.

**Why it is open.** Any longer allowance breaks P4 whenever the announcement is too long. A fix needs the beacon to carry a lower bound on the
real cycle, which changes the air, and it was not built. Past two real cycles P4 must win in any case. The manual now names the exception.

**Test.** `LongFade.APinByTimeLastsTwoRealCyclesWhileRepairCoversTheFade`, an expected failure.

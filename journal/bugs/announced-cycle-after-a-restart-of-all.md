# The audit finds the announced cycle too long after a restart of all servers

**Found by** a model, in runs of `python3 -m audit --scale 0.02 --terminals 3 --seed 2 --rate-factor 4 --cache-factor 4`.

**How it shows.** In the first turn of the new lineage, the announced cycle is over a quarter longer than the audit's real one. At 46a36f2
one run of two had a single reading of 10.5 s against 8.3. One run at 41083c9 had nine, such as 12.3 s against 9.7. "P4 never too old" held in all three.

**Cause.** The sender goes on with the turn that the restart interrupted, and announces that turn. The audit's meter
starts afresh with each lineage, and so never sees it. In 0.3.0 the lineage stayed.

**Fix,** in the check. The meter carries on into a lineage that servers began by themselves from the log before, as it did across
such a restart in 0.3.0. A restore and a lone server's start still begin it afresh. Two runs of that command and one with seed 1,
each with a restart of all, then kept the promise in all of 397 readings, and caught its forgery.

Terminals now [keep their caches through such a restart](reload-after-a-restart-of-all.md), so the interrupted turn is the one that they
live through, and the sender was right to announce it. It [no longer does](announced-cycle-after-an-old-disk.md), since it cannot tell that its disk is current.

**No test of its own,** since it did not show in every run.

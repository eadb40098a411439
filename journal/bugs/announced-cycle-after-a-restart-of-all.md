# The audit finds the announced cycle too long after a restart of all servers

**Open, and not traced.** It may be a fault of the check, which has been left as it is.

**Found by** a model, in runs of `python3 -m audit --scale 0.02 --terminals 3 --seed 2 --rate-factor 4 --cache-factor 4`.

**How it shows.** In the first turn of the new lineage, the announced cycle is over a quarter longer than the audit's real one. At 46a36f2
one run of two had a single reading of 10.5 s against 8.3. One run at 41083c9 had nine, such as 12.3 s against 9.7. "P4 never too old" held in all three.

**The likely cause.** The sender goes on with the turn that the restart interrupted, and announces that turn. The audit's meter
starts afresh with each lineage, and so never sees it. In 0.3.0 the lineage stayed. If so, the meter must carry on where a lineage continues another.

**No expected failure.** It does not show in every run, and the simulation's restarts begin no lineage.

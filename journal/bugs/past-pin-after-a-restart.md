# After a restart of all servers, a pin at a past time got a version of the present

**Found by** a model tester, on real processes, in 4 of 4 runs. A terminal missed the new lineage's first reports in a fade of 1.5 s. A read at a past time
that came before their repair got the lineage's first version, stamped 13 s after that time.

**Cause.** A new lineage made the pins forget the feed's time, so every time counted as still to come. That was safe while each lineage began with a skip, which aborts
such a pin. It was not once [caches were inherited](reload-after-a-restart-of-all.md).

**The same mistake elsewhere.** Once the new lineage's first report had come, a past time could name a version of the old one that was still in the ring. The floor
of returned versions counts only within a lineage, so that version could be earlier than one already returned.

On real processes that pin aborted by luck, as `too_old` and blaming the servers' clock, which another model tester reported. It is now `time_missed`.

**Fix.** The time is forgotten only with the cache, and a pin takes no version from before the first that was applied in the present lineage.

**Cost.** None.

**Test.** `Lineage.APastTimeIsMissedAtEveryMomentOfARestartThatKeepsTheCache` failed in both ways without it.

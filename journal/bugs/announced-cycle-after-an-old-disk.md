# The announced cycle is too long in the first turn after a start from an old disk (open)

**Found by** `python3 -m audit --scenario lone --scale 0.02 --terminals 3 --rate-factor 4 --cache-factor 4`.

**How it shows.** A lone server started twice from one old disk. In the first turn of the second start, 4 readings of the announced cycle were over a quarter too long, up to 11.0 s against
a real 7.7. The first start reached 9.7. Each fell back as its turn ended, and every other promise was kept.

**Cause,** as the readings suggest. In both starts the announced cycle ran 3.9 s ahead of the time on air. The sender [goes on with the waits in its log](announced-cycle-after-a-restart-of-all.md),
which is right after a restart. It cannot know that its disk is old, and that a lost history has aired those pages since.

**Effect.** Terminals drop their caches at such a start, and the cycle is right again before any version of the new lineage is two cycles old. So no answer was too old.

**What was weighed.** To forget the waits at every start would shorten the cycle after an ordinary restart, and abort snapshots. No fix was tried, and the audit's check is unchanged.

**Test.** `FirstTurn.AfterAStartFromAnOldDiskIsAnnouncedAtMostAQuarterTooLong` is an expected failure. It copies the disks while updates make the turn long, and starts from them once the
updates have stopped: 10.5 s is announced against a real 6.6. Under a steady load, the simulation passed the quarter after 5 of 20 copies, and only just.

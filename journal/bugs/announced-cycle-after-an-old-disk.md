# The announced cycle is too long in the first turn after a start from an old disk

**Found by** `python3 -m audit --scenario lone --scale 0.02 --terminals 3 --rate-factor 4 --cache-factor 4`.

**How it shows.** A lone server started twice from one old disk. In the first turn of the second start, 4 readings of the announced cycle were over a quarter too long, up to 11.0 s against
a real 7.7. The first start reached 9.7. Each fell back as its turn ended, and every other promise was kept.

**Cause,** as the readings suggest. In both starts the announced cycle ran 3.9 s ahead of the time on air. The sender [goes on with the waits in its log](announced-cycle-after-a-restart-of-all.md),
which is right after a restart. It cannot know that its disk is old, and that a lost history has aired those pages since.

**Effect.** Terminals drop their caches at such a start, and the cycle is right again before any version of the new lineage is two cycles old. So no answer was too old.

**Fix.** A new lineage takes its place in the turn from the bookmarks of an earlier one, but none of their waits.

**Cost.** After an ordinary restart of all servers too, the cycle starts again from 5 s and takes a turn to grow back. A snapshot that was open through the restart may abort.

**Test.** `FirstTurn.AfterAStartFromAnOldDiskIsAnnouncedAtMostAQuarterTooLong` copies the disks while updates make the turn long, and starts from them once the
updates have stopped. Without the fix, 10.5 s is announced against a real 6.6.

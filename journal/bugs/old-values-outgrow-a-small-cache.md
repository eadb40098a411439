# Old values outgrow their quarter of a small cache (open)

**Found by** the simulation, in seed 5200710 on fcab1f36. In a cache of 290,700 bytes, pins that asked for new keys kept aborting, even under a light load. No value was wrong.

**Cause.** A full cache keeps old values within a quarter of itself, and lets the oldest go, though an open snapshot may yet ask for them.
In that seed 72 KB held about 17 s of them, and the cycle took 37 s.

**What was tried.** With no such share the scripted test passes, but the seed still fails: its pins then abort for old versions that did not air within two cycles.
Old values would also displace pages and arriving packets, which every other read needs. So the share stays.

**Test.** `KnownFault.ASnapshotFinishesThoughItsOldValuesTakeOverAQuarterOfTheCache`, an expected failure. Twice the cache finishes the same snapshot.

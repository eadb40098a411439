# Old values outgrow their quarter of a small cache

**Found by** the simulation, in seed 5200710 on fcab1f36. In a cache of 290,700 bytes, pins that asked for new keys kept aborting, even under a light load. No value was wrong.

**Cause.** A full cache keeps old values within a quarter of itself, and lets the oldest go, though an open snapshot may yet ask for them.
In that seed 72 KB held about 17 s of them, and the cycle took 37 s.

**The trace** on 04a0652c printed every frame of old values that aired or was let go, and the version that each abort awaited. After the load was lightened, eight pins aborted.

| Aborts | The awaited old values |
|---|---|
| 6 | Never aired. The pins dated from the overload or just after it, when the share carried those of the keys alone, or of the first group too. Three were told only 30 to 43 s later. |
| 2 | Aired and arrived, and were let go to stay within 72,675 bytes. These pins aborted 36 and 43 s after their versions, which is about a turn. |

So a snapshot needs no pause to meet the fault. Its first step waits a turn for pages, and a turn's old values, at 3.7 KB/s, are twice the quarter.

**What was tried.** With no such share the scripted test passes, but the seed still fails: its pins then abort for old versions that did not air within two cycles.
Old values would also displace pages and arriving packets, which every other read needs. So the share stays.

**Since [reports became reversible](../reversible-reports.md)** they take the old values' place, and may take more of the cache. That cache now holds a whole turn's. Seed 5200710 itself had shifted, and passed, before this change.

**Tests.** `KnownFault.ASnapshotFinishesThoughItsOldValuesTakeOverAQuarterOfTheCache` passes.
`KnownFault.ASnapshotsSecondStepFinishesThoughItsFirstWaitedATurn` is the seed's own story, and passes too. It asks for each key apart, since a step that waits another whole turn grows too old whatever is kept.

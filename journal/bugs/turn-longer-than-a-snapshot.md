# A snapshot cannot outlast a very long turn (open)

**Found by** the grid, on `sealed`.

**Cause.** No answer may be older than 160 s or two cycles, and a record that has not changed comes only in its turn. In the live code, a scan of twice the cache likewise grew too old.

**No fix was tried,** since a longer life would break P4.

Reads of the live code in small caches were once seen not to end in four turns. That did not repeat: 18 simulated reads of 40 to 500 records, in caches of 260 to 600 KB, all ended within two cycles.

**Test.** `LongTurn.ASnapshotEndsThoughItsRecordsTakeLongerToAirThanItMayLive` is a strict expected failure.

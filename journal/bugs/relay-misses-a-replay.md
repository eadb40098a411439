# A relay that missed a replay vouched for it

**Found by** a model tester, on real processes.

**How it showed.** Two distant relays were cut off for 22 s, and the second returned just after the replay had gone to the first. Its terminal read an acknowledged batch 16 s later.

**Cause.** An outage was bounded by what the monitors had heard at its end. They hear a round trip late, and a replay sends a whole outage's versions in that time.

**Fix.** A gap reaches to the last version that can have been sent, and only a replay that began after the last loss closes it.

**Test.** `TwoDestinations.AReplayThatIsMissedVouchesForNothing`.

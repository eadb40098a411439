# Watches that only just fit the cache fall back to collecting

**Found by** a model tester, on real processes. [What a watch now reserves](../least-cache.md#what-a-watch-reserves) mends the test below. The tester's own case was not run again.

**How it showed.** Seven channels shared a cache of 1.2 MB, with no loss. Eight watches held about 650 whole records while keys were listed and deleted, beside scans and a snapshot.
Three prefix watches kept waiting for the air, for up to 21 s, and the snapshot never answered. No value was wrong. With three channels, with 2 MB, or with the watches alone, none waited over 2 s.

**Cause.** It was not traced. Under 6 KB of pages were left, so a watch may lose the keys that it holds in reserve, and then need the air after a removal.

**Test.** `TightCache.KeepsAWatchLiveOrRefusesIt` was the expected failure. It had the same symptom with three channels and 500 records, in 0.75 and 0.8 MB, and not from 0.85 MB on.
It needs no scan, so its cause may not be the tester's.

# A legal SCAN pattern stalled the feed

**Found by** a model tester, with no fault.

**How it showed.** A 256-byte pattern over 10,000 keys of 128 bytes took 0.6 s. A few connections that repeated it kept
terminals stale for most of the time.

**Cause.** Matching went back to the last star at each mismatch, and read a set's text again for each byte, so a key cost
its length times the pattern's. The store was locked meanwhile, and applying a version needs that lock.

**Fix.** The pattern is compiled to bit masks once, and a key is matched in one pass of a few word operations a byte.
Matching outside the lock would have freed the feed too, but left the one thread that serves all reads as easy to stall.

**Cost.** A table of 6 KB is built for each call.

**Tests.** `Glob.TheLongestPatternCostsAKeyAboutWhatAShortOneDoes`, which compares processor times, and
`Glob.MatchesUpToTheLongestKey`.

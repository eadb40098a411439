# Watches take a small cache past its limit (open)

**Found by** a model tester. A cache of 256,000 bytes reported 405,202 under a watch of 900 keys, and 494,254 under one of 1,100. Under 500 keys it kept its limit.

**Cause.** Watches may take three quarters of the cache, but at least 400,000 bytes, so that any terminal can watch a portfolio. A terminal also needs about 120,000 for itself.
So a cache of under about 530,000 bytes can be passed.

**Why it is open.** A watch has to hold its records, so the only fix is to refuse it. The least cache would then refuse a watch of 500 whole records of 200 bytes,
which 0.3.0 accepts, to save at most about 270 KB. That was weighed and not done.

**Test.** `SmallCache.KeepsItsLimitUnderAWatchThatItAccepts` is a strict expected failure.

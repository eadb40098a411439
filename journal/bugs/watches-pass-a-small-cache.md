# Watches took a small cache past its limit

**Found by** a model tester. A cache of 256,000 bytes reported 405,202 under a watch of 900 keys, and 494,254 under one of 1,100. Under 500 keys it kept its limit.
[Fresh seeds](fresh-seeds-in-small-caches.md) then failed in the same way, through the reserves of small range watches.

**Cause.** Watches might take three quarters of the cache, but at least 400,000 bytes, whatever else the terminal had to hold.

**Fix.** If a terminal is still over its limit when it has given up all else, watches give way: first their reserves, and then the newest large one is refused.
Watches within a quarter of the cache always stay, so that a passing report ends no small one. So do all where the models alone pass the limit.

**Cost.** The least cache may now refuse a watch of 500 records, which 0.3.0 accepts: in the core's rig such a watch peaked at 261,254 bytes. One of 300 stays.
A watch of over a quarter of any cache can be refused when a large report arrives. The fix was first declined for this cost, but the bound is an invariant of the design, and the manual
has always said that a watch which cannot fit is refused.

**Test.** `SmallCache.KeepsAWatchThatFitsAndRefusesOneThatWouldTakeItPastItsLimit`.

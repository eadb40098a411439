# A prefix watch that fits was refused when keys in it were removed

**Found by** a model tester, in 3 of 3 runs: a watch of 6,000 keys in a cache of 4 MB, and one `DEL` of 3,000 of them.

**Cause.** Removals raise [the reserve of keys past the limit](100-range-watch-reserve.md) to twice their number. The watch was then weighed with its reserve, and refused for it.

**Fix.** Before any read is refused, all reserves are halved until the reads fit or none is left.

**Cost.** A reserve that has been cut does not grow past that size again, so later removals may make that watch wait for the air.

**Test.** `RangeWatch.ThatFitsIsNotRefusedForTheReserveThatRemovalsCallFor`, with the market in the cache and beyond it.

# A prefix watch that fits was refused when keys in it were removed

**Found by** a model tester, in 3 of 3 runs: a watch of 6,000 keys in a cache of 4 MB, and one `DEL` of 3,000 of them.

**Cause.** Removals raise [the reserve of keys past the limit](100-range-watch-reserve.md) to twice their number. The watch was then weighed with its reserve, and refused for it.

**Fix.** Before any read is refused, all reserves are halved until the reads fit or none is left.

**Cost.** A reserve that has been cut does not grow past that size while the cache stays as crowded, so removals may make that watch wait for the air.

**Test.** `RangeWatch.ThatFitsIsNotRefusedForTheReserveThatRemovalsCallFor`, with the market in the cache and beyond it.

**What the fix broke.** A second model tester showed that one read, refused as too large, took every reserve for good. A watch of 20 keys then waited 8.5 s after each
removal. Reserves now come back once the open reads hold at most half of what they held at the cut, which is checked every 2 s. Giving them back at any lesser fall was
rejected, since a watch that only just fits would collect and drop its reserve over and over. The test is `RangeWatch.RegainsItsReserveOnceTheReadThatTookItIsRefused`.

**What is left.** In the tester's case, 2 of 8 removals still waited 1.2 to 1.3 s, in 3 of 3 runs. Without the refused read none waited over 0.1 s. The cause was not found,
and no test shows it. The waits come after every 40 keys, so the watch may get back only the 30 that removals had called for, and not its spare keys.

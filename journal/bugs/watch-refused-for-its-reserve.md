# A prefix watch that fits was refused when keys in it were removed

**Found by** a model tester, in 3 of 3 runs: a watch of 6,000 keys in a cache of 4 MB, and one `DEL` of 3,000 of them.

**Cause.** Removals raise [the reserve of keys past the limit](100-range-watch-reserve.md) to twice their number. The watch was then weighed with its reserve, and refused for it.

**Fix.** Before any read is refused, all reserves are halved until the reads fit or none is left.

**Cost.** A reserve that has been cut does not grow past that size while the cache stays as crowded, so removals may make that watch wait for the air.

**Test.** `RangeWatch.ThatFitsIsNotRefusedForTheReserveThatRemovalsCallFor`, with the market in the cache and beyond it.

**What the fix broke.** A second model tester showed that one read, refused as too large, took every reserve for good. A watch of 20 keys then waited 8.5 s after each
removal. Reserves now come back once the open reads hold at most half of what they held at the cut, which is checked every 2 s. Giving them back at any lesser fall was
rejected, since a watch that only just fits would collect and drop its reserve over and over. The test is `RangeWatch.RegainsItsReserveOnceTheReadThatTookItIsRefused`.

**Two more faults.** In the tester's case, 2 of 8 removals still waited 1.2 to 1.3 s. With large records, 256 spare keys took over a third of the cache, and the watch then
gave up all of them. It now keeps as many as fit an eighth, and halves them while the cache stays crowded. The test is `RangeWatch.OfLargeRecordsKeepsAsManySpareOnesAsFit`.

A third model tester showed that beside a large standing watch, the reads never fall to half, so a reserve never came back. It now does once reads have let go of
an eighth of the cache, or a minute after the cut. So a watch that only just fits collects and drops its reserve once a minute. The test is `RangeWatch.RegainsItsReserveBesideAStandingWatch`.

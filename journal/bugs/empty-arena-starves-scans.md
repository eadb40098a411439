# The lists of an empty arena kept a scan from ending

**Found by** the simulation, in seed 9106518 on 77b46f3d. In a cache of 141,904 bytes, on a feed of 87,000 records, a scan of five keys had not ended 93 s after the faults. The cycle took 5 s. No value was wrong.

**Cause.** The arena had once held over 2 MB of pages, and its lists of chunks kept that size after every page had gone. They took 82 KB of the 144,000 bytes that a terminal always has for its reads.
So each page of keys that the scan needed was let go as soon as it came.

**Fix.** An arena that becomes empty frees its lists, if they have over 512 entries. A full cache empties its arena before it gives up a page that a scan follows.

**Cost.** None was seen. The lists grow again when pages come.

**Test.** `Arena.ABurstFarPastASmallCacheLeavesNothingBehind` failed without the fix. The seed passes with it.

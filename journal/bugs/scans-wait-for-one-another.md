# Scans in a small cache waited for one another for ever

**Found by** a model developer, while scripting [another fault](small-cache-with-large-models.md). Of sixteen scans of 300 keys of 100 bytes in the least cache, twelve had not ended after 400 simulated seconds.

**Cause.** A full cache lets go of the page of keys that it followed last. Several scans each held their first page, so every second page went as soon as it came.

**Fix.** The pages of the oldest scan that still lacks keys, and the page that it waits for, go after those of the other scans. The same sixteen end in 106 s.

**Cost.** A later scan can lose a page to an earlier one, and waits a turn for it. A scan whose own pages do not fit was not helped: three of four scans of 1,400 of the longest keys
had not ended after a minute. One that keeps losing its own pages for four cycles is now refused, or shortened if it is a piece of a whole scan.

**Tests.** `LongKeys.ScansOfSeveralPagesEachDoNotWaitForOneAnotherForEver` and `LongestKeys.AScanWhoseOwnPagesDoNotFitIsAnsweredOrRefused`.

# Scans in a small cache waited for one another for ever

**Found by** a model developer, while scripting [another fault](small-cache-with-large-models.md). Of sixteen scans of 300 keys of 100 bytes in the least cache, twelve had not ended after 400 simulated seconds.

**Cause.** A full cache lets go of the page of keys that it followed last. Several scans each held their first page, so every second page went as soon as it came.

**Fix.** The pages of the oldest scan that still lacks keys, and the page that it waits for, go after those of the other scans. The same sixteen end in 106 s.

**Cost.** A later scan can lose a page to an earlier one, and waits a turn for it. A scan whose own pages do not fit is not helped, and may never end.
No test shows that: of twelve lone scans of 600 to 1,400 such keys, eleven ended within 5 s and one was refused.

**Test.** `LongKeys.ScansOfSeveralPagesEachDoNotWaitForOneAnotherForEver`.

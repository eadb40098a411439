# A snapshot's search left out a record just after a short fade

**Found by** a model tester. A key that matched was deleted in a fade of one second, and 32 of 32 searches of an earlier snapshot lacked it.

**Cause.** A sieve looks keys up at the first section's head, and a snapshot makes up for later changes from the reports of the searched section.
That section was still being repaired. The sieve took itself for complete before the removal had come, and then took the removal for settled.
The ranges of the pages of keys, by which it walks, had the same fault.

**Fix.** A sieve counts the first section's head among the versions that its findings rest on, so it waits for the searched section to get there.

**Cost.** Such a search waits for the repair of the later groups.

**Test.** `SnapshotSearch.FindsARecordThatWasRemovedWhileOnlyTheFirstSectionCame`.

With the fix taken out, random searches missed it in 80 seeds of the simulation. Its searching terminal now also looks for a record that went while the later groups were behind, and one of 60 seeds then found it.

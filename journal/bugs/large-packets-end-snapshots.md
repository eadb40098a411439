# Large packets took a snapshot's few reports

**Found by** seed 103 at d2a1c731, with packets of 9,000 bytes and a cache of 234 KB where 801 KB were planned. Pins kept aborting at two updates a version.

**Cause.** Whenever the cache was full and had no pages left, the rings were cut to the last second or two, however little that freed. Snapshots then waited 4 s for the complete repeat
of old values, and one lost frame of that ended them.

**Fix.** A section's reports since a snapshot stay ahead of arriving packets while they take under a sixteenth of the cache. With only that change, the seed passed at that commit
with 12 aborts in place of 32, and needed no lighter load.

**Test.** `KnownFault.LargePacketsDoNotTakeTheFewReportsOfASnapshotFromASmallCache`. Without the fix, one of its 20 snapshots aborts.

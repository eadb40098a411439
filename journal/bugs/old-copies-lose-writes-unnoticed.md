# Old copies of disks lose writes without notice (open in part)

**Found by** a model, in a second reading of the proof that nothing could notice.

**How it showed.** Every disk that held a write was emptied, confirmed off or put back from a copy. The feed went on without the write and was healthy, though its witness had heard it.

**Cause.** A terminal dropped its cache when a lineage did not inherit it, and told nobody.

**Fix.** A terminal counts the versions that it heard and that a later lineage of the same origin provably lacks, as `versions_lost`. The servers refuse to publish while a witness
has any, and the status says why. Only a restore, a recovery or a restart of that witness ends it. The servers could have compared versions themselves, but would forget at their next restart.

**Cost.** The lost versions may all have been empty, and publishing stops all the same.

**Left.** The write is still gone, and without a witness that ran throughout, nobody is told. The servers then see what they would if the copy were current, as after every power cut,
so refusing would mean an operator at each start. A witness also misses the loss if the air no longer names the lineage at which the histories parted, and its versions have passed the lost ones.

**Tests.** `test_a_witness_that_heard_more_than_the_disks_hold_stops_publishing` and `FollowedLineage.*`.

# Two starts from copies of one disk can draw the same lineage

**Found by** a model, reading the project's own records. It is still open.

**How it shows.** Nobody has seen it on real processes. It takes an old copy of the disks and a wrong clock: one that is
behind the disk's lineage, and then once in 500,000 starts, or one that has been put back and reads the same at both starts.

**The cause.** One number both orders lineages and names them, and JSON readers hold it to 53 bits, which the clock fills.

**What was weighed.** A random step of 32 bits would make the first case negligible. It would also put the lineage up to 71
minutes ahead of the clock at each such start, so that a server which restarts often never came back to the clock, and a
restore at another site came out below it. The cure is a wide random name beside the number, on air and in the saved cache.
That was not built.

**The test.** `Lineage.DiffersBetweenCopiesOfADiskWhateverTheClockReads` is an expected failure.

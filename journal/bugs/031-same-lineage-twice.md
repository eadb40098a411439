# Two starts from copies of one disk can draw the same lineage

**Found by** a model, reading the project's own records.

**How it shows.** Nobody has seen it on real processes. It takes an old copy of the disks and a wrong clock: one that is
behind the disk's lineage, and then once in 500,000 starts, or one that has been put back and reads the same at both starts.

**The cause.** One number both orders lineages and names them, and JSON readers hold it to 53 bits, which the clock fills.

**What was weighed.** A random step of 32 bits would make the first case negligible. It would also put the lineage up to 71
minutes ahead of the clock at each such start, so that a server which restarts often never came back to the clock, and a
restore at another site came out below it.

**The fix.** Each lineage has [a random name of 64 bits](../lineages-on-air.md), in every block, in the floor and in the saved cache. A
terminal ignores another name under the number that it follows, and says `old_lineage`, as it does for a lower number.

**The cost.** Such a terminal is stale until the servers next restart. Terminals of 0.3.0 know only the number.

**The tests.** `Lineages.AnotherHistoryUnderTheSameNumberIsIgnored`, for a terminal that runs, that was off, and that has lost its floor,
and `Lineage.DiffersBetweenCopiesOfADiskWhateverTheClockReads`.

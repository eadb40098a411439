# Old disks are ignored after a start with most clocks ahead

**Open.** A model found it while mending [the other wrong clocks](old-disk-after-a-flat-battery.md).

**How it shows.** A lone server, or a majority, starts or is restored with its clock a day ahead. The clock is set. Within about that day all
disks are put back from copies. The new lineage is below the one that terminals follow, so they say `old_lineage` while writes are acknowledged.

**Why it cannot be mended for a copy from before the fault.** The copy knows nothing of the forgotten start, so its number can depend only on the
clock, and must rise with it. The forgotten start had the same disk and read a later time. Terminals cannot take the lower number, since
answers are ordered by it. The disks and readings are exactly those of a right start tomorrow, followed by a start with a slow clock.

**What was weighed for a later copy.** The log could keep the clock's reading at each branch, and add the time since whenever the clock is behind the number. That
orders copies from after the next restart. But it makes two different slow readings act as a fast one, and keeps a lead of a minute
alive through frequent restarts, where it now ends by itself. It was not built.

**What to do.** Restore or recover with the terminals' lineage as `--above-lineage`.

**The test.** `Lineage.OfAnOldDiskIsAboveOneThatAFastClockHasGiven` is a strict expected failure.

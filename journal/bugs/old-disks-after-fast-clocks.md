# Old disks are ignored after a start with most clocks ahead

**Open in part.** A model found it while mending [the other wrong clocks](old-disk-after-a-flat-battery.md).

**How it shows.** A lone server, or a majority, starts or is restored with its clock a day ahead. The clock is set. Within about that day all
disks are put back from copies. The new lineage is below the one that terminals follow, so they say `old_lineage` while writes are acknowledged.

**Why it cannot be mended for a copy from before the fault.** The copy knows nothing of the forgotten start, so its number can depend only on the
clock, and must rise with it. The forgotten start had the same disk and read a later time. Terminals cannot take the lower number, since
answers are ordered by it. The disks and readings are exactly those of a right start tomorrow, followed by a start with a slow clock.

**A later copy is mended.** If the number is ahead of a clock that has not gone back since the log's last entry, the step is half of what a right clock gives
since the lineage began, the stop included. Starts from one copy then have different numbers, in the right order, with no draw. That also covers a restore with `--above-lineage`.
It needs no new key, since each entry has the feed clock's reading. At half the pace a lead still ends by itself.

| What it costs, or leaves | Why |
|---|---|
| After the clock has passed the copy's number, a start can be below one that was made shortly before, for up to half of the lead. | The clock must then decide alone, since a slow clock that has been set looks just the same. The first try took the higher of the two, and would have put that case ahead. |
| Two different slow readings, under 30 days apart, act as a fast one. | They look like a stop. A longer one is not counted, which spares a flat battery. |
| A copy that was taken before the clock was set, or is over 30 days old, still draws its step. | Its last reading is no use. |

**Equal numbers.** That draw must not pass a right clock, so it has only the numbers that the lineage's run has earned. A feed that was never restored now counts in tens of
microseconds, which keeps it below any restore until the year 2540. After a run of 10 s it has the 500,000 numbers of 0.3.0, where it had 50. A restored site cannot do the same. It must stay below a
successor that came an hour later for ten years, which leaves 11 numbers a second, so 500,000 would be 14 hours. Its chance stays at one in five times the seconds
that it had run, and now only if the clock has gone back, or the copy is over 30 days old. Only terminals of 0.3.0 can mix the two.

A restore by release 0.1.0 does not reach those numbers by its clock, so the manual says to give it `--above-lineage`.

**What to do.** Restore or recover with the terminals' lineage as `--above-lineage`.

**The tests.** `test_terminals_follow_old_disks_of_a_site_whose_lineage_is_ahead_of_the_clock` and `Lineage.OfACopyFromAfterAFastClockWasSetIsAboveThoseThatItHasForgotten`.
`Lineage.OfAnOldDiskIsAboveOneThatAFastClockHasGiven` and `Lineage.OfARestoredSiteDiffersBetweenCopiesOfAShortRunAfterTheClockHasGoneBack` are strict expected failures.

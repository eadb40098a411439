# Two rolls at once left a mix of both files

**Found by** a model tester, on real processes.

**How it showed.** A file and its correction were rolled together. Both exited 0, and the feed had records of each for
good, with no warning.

**Cause.** A load sends only what differed when it compared, and nothing tied its batch to that comparison.

**Fix.** The feed counts 256 turns. A load reads them before it compares, and its first batch takes the turn of its keys
and columns, and for a roll that of its columns. If another load took it meanwhile, the batch is refused and the file is
compared again.

**On the way.** One count for the whole feed was considered. Frequent small loads would have starved a long comparison.

**Cost.** A load gives up after 16 comparisons. Plain loads with different keys still interleave as any two publishers
do.

**Test.** `test_two_rolls_at_once_leave_the_records_of_one`.

# A usual line's number stopped a whole file's roll

**Found by** a model tester, on real processes.

**How it showed.** A whole file of 38 rows with `Generated in 52 ms` or `Report no: 57` was refused, though the first file had the same line.

**Cause.** Any number a little above the count of records was taken for a possible count.

**Fix.** A number must count the records only if [it did so in the series' first file](../roll-doubts.md).

**On the way.** `Generated in 31 ms` below 30 records was learnt as a count that takes in the header. Durations now count nothing.

**Test.** `test_the_usual_lines_may_have_other_dates_and_numbers`.

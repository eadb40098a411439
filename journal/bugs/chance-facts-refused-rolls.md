# What held by chance on a source's first day refused its later rolls

**Found by** a model tester, on real processes, in the first form of [the comparison with earlier files](../roll-doubts.md).

**How it showed.** Whole files were refused below `Unchanged: 3` for `Unchanged: 0`, a new checksum (26 of 80 tries), `+0100` for `+0000`, a total
that was a cent off, and weekdays in Chinese, Japanese, Korean and Polish. So were files in which only some rows ended with a spare separator.

**Cause.** Every run of figures could become a fact, and those words were not known as dates.

**Fix.** Checksums, offsets, serial numbers, dates and a quiet day's zeros count nothing, and sums allow for rounding. Rows may differ in
width if no two cells could be halves of one value and no row leaves its last column empty.

**What stayed.** A line whose words changed daily, such as a user's name, needed `--new-ending` each day. [Most of that is mended](names-and-sections-refused-rolls.md).

**Tests.** `Surroundings.AreTheSameWithOtherDatesNumbersAndCodes` and `test_some_rows_may_end_with_a_spare_separator_where_nothing_can_have_shifted`.

# A file that was cut within a whole number stored its first figures

**Found by** a model tester, on real processes.

**How it showed.** A volume of 75,4xx became 754, in a plain load and in a roll that deleted nothing.

**Cause.** The missing line break was a doubt only before deletes, and whole numbers have no usual length.

**Fix.** If the source's files end with a line break, a last row without one may have no number with fewer figures than the feed's.
A short correction belongs to no such source, and so is not checked.

**Test.** `test_a_whole_number_that_was_cut_is_not_stored`.

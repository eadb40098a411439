# An answer warns of an unfinished load that cannot change it

**Open.** It comes from [the design of unfinished loads](../unfinished-loads.md), and errs on the safe side.

**Cause.** A load's mark must be small enough to air with every version. So it is a range of keys, cut to 8 bytes, with the fields
folded into 64 bits. Another source's key that sorts inside the range is marked too, until the load ends.

**Test.** `test_an_unfinished_load_marks_no_key_that_it_leaves_alone` is a strict expected failure.

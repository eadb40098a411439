# An answer warns of an unfinished load that cannot change it

**Open.** It comes from [the design of unfinished loads](../unfinished-loads.md), and errs on the safe side.

**Cause.** A load's mark must be small enough to air with every version. So it is a range of keys, cut to 8 bytes, with the fields
folded into 64 bits. Another source's key that sorts inside the range is marked too, until the load ends.

**Why it stays.** No mark of a bounded size can be exact, since a load may change any subset of 2 million keys. Longer ends would spare only
keys just outside the range, and terminals up to 0.5.0 reject a version whose ends are longer than 8 bytes. That was not tried.

**Test.** `test_an_unfinished_load_marks_no_key_that_it_leaves_alone` is a strict expected failure.

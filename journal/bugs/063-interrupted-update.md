# Ctrl-C lost an update of a Python watch, or a piece of a scan

Found by a model tester. After Ctrl-C in `Watch.next`, a copy that was kept from changes held values of two versions.

**Cause.** Python runs a signal's handler with the first Python code after the library has taken the update. The
exception discarded the update, and later changes were told against it. `scan_all` skipped a piece in the same way.

**Fix.** If `next` raises anything, it calls the new `Watch::start_over`, so the following update is whole. A scan asks
for each piece by number, and counts it with no call between that and the return, which is where a handler could run.
The library keeps the last piece, under a lock that also makes two threads on one scan safe.
That [gave old pieces as fresh](interrupted-piece-too-old.md), and has been replaced.

**Cost.** One whole update after a cancelled `next`, and one more piece in memory for each Python scan.

**Test.** `test_python_interruptions.py`: `test_an_update_that_was_interrupted_is_not_lost` and
`test_a_piece_that_was_interrupted_comes_again`.

# After Ctrl-C, a Python scan gave a piece of any age as fresh

Found by a model tester. A caller who went on 25 s after Ctrl-C got a piece that was 26 s old and said 9 to 27 ms, even
with the server dead.

**Cause.** The fix for [lost pieces](063-interrupted-update.md) kept the last piece, and gave it again unchecked.

**Fix.** No answer is kept. Python holds a place in the scan, which shares the pin. Reading at a place gives the piece
and the next place, and leaves the place as it was. So every piece that a caller gets has just passed the snapshot's
checks. The new `Scan::rest` makes such a place. Reading a numbered piece again would not have done: two reads may end a
piece at different keys, and with two threads the scan could go on from the one that was thrown away.

**Cost.** Threads that wait on one scan at the same moment each decode the piece, and one keeps it.

**Test.** `test_python_interruptions.py::test_a_piece_that_comes_again_is_checked_again`.

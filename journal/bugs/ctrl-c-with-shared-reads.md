# Ctrl-C was lost, or late, when threads shared a transaction or a scan

Found by a model tester. With a read waiting on a pool's thread, `transact` went on for 17.5 s after Ctrl-C and then
raised `Stale`. A shared scan raised it 19 s late.

**Cause.** The main thread waited on a plain mutex that another held through a wait for the air. Meanwhile the pin
aborted, and after a miss or an abort the library takes any exception of the function for a sign of that miss.

**Fix.** A scan [has no lock](interrupted-piece-too-old.md) now. A read that waits for a transaction's lock runs the
signals' handlers ten times a second. A read that is still waiting when its function ends is refused at its next report
of progress. `KeyboardInterrupt` and `SystemExit` cross the library in a type that no handler there takes.

**Cost.** A function that turns a miss into one of those two exceptions is not run again. Any other exception that a
signal's handler raises after a miss still only starts another run.

**Test.** The tests of `test_python_interruptions.py` whose names begin with `test_ctrl_c_ends` and `test_ctrl_c_after`.

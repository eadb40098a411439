# Ctrl-C just before a timeout became `RuntimeError`

Found by a model tester, in 6 of 100 interruptions of a read with a timeout of 0.1 s.

**Cause.** The signal's handler ran while the exception's `Progress` was made, outside the guard against that. The
translator of exceptions threw, and pybind11 fell back to its own.

**Fix.** One guard surrounds the whole translation. That costs nothing.

**Test.** `test_python_interruptions.py::test_ctrl_c_as_a_call_times_out_stays_ctrl_c`.

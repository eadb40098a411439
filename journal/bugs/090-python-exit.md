# A Python program crashed at exit while a daemon thread was reading

Found by a model tester. It died of SIGSEGV in 9 of 20 runs.

**Cause.** An exiting interpreter ends a daemon thread by unwinding its stack when it next asks for the GIL, which any
Python code may do. Making an answer runs Python code. The binding stopped that unwinding only around its own taking of
the GIL, or so far out that destructors had already freed objects without the GIL. Dropping a caller's exception or
result had the same fault.

**Fix.** Every call that can run Python code, which includes making a container and dropping a caller's object, goes
through `python/gil.h`. That catches the unwinding in the innermost frame, and the thread sleeps until the process ends.
An `atexit` hook that parks threads was rejected, since a later hook that joins one of them would hang.

**Cost.** None was measured.

**Test.** `test_python_interruptions.py::test_a_program_may_end_while_a_daemon_thread_runs_python_inside_a_call`, under
Python's debugging allocator.

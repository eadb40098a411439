# A signal's handler deadlocked a Python publisher

**Found by** a model tester, on real processes.

**How it showed.** A program sent in a loop, and a signal's handler called the publisher's `close`. It hung in 12 runs
of 20. When the handler only set a flag, it hung in none of 20. A handler that calls `alive` hangs too.

**Cause.** Python runs a handler on the main thread, which may be holding `Publisher._lock` in `send`.

**Fix.** None has been tried.

**Test.** `test_a_signals_handler_may_call_a_publisher` in `tests/end_to_end/test_open_connector_faults.py` is an
expected failure.

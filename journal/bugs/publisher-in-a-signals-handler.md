# A signal's handler deadlocked a Python publisher

**Found by** a model tester, on real processes.

**How it showed.** A program sent in a loop, and a signal's handler called the publisher's `close`. It hung in 12 runs
of 20. When the handler only set a flag, it hung in none of 20. A handler that calls `alive` hangs too.

**Cause.** Python runs a handler on the main thread, which may be holding `Publisher._lock` in `send`.

**Fix.** The publisher has no lock. Callers append to a queue, and its own thread numbers the batches. The tester's case then hung in none of 20 runs.

**Rejected.** With a reentrant lock, `close` would still wait for a thread that needs the lock.

**Cost.** A `send` that races a `close` can raise `PublisherStopped` though its batch is applied, as that error allows.

**Test.** `test_a_signals_handler_may_call_a_publisher`.

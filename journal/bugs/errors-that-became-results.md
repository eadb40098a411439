# An asyncio scan and Java's `withSnapshot` turned errors into results

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After one timeout, a scan ended normally with 2,048 of 60,000 keys. | It was a generator, which any exception finishes. | It is an iterator that moves on only as it returns a piece. |
| `withSnapshot` returned null after a checked exception. | It caught only unchecked ones. | It passes on any. |
| The JVM crashed when a function failed beside other readers of its snapshot. | The snapshot was on the stack of a call that had returned. | That call waits for the readers. |
| asyncio hung in a forked child, and on `StopIteration`. | The pool counted its parent's threads, and a future cannot take that exception. | Each process has its own pool, and the exception becomes a `RuntimeError`. |

**Cost.** A failing `withSnapshot` returns only once its other reads have ended.

**Tests.** The last four of test_last_check.py.

# A program did not end while a task awaited a quiet watch

**Found by** a model tester, on real processes.

**How it showed.** A program stopped its event loop while a task followed a watch of changes on a quiet key. It had not
ended after 20 s. With a watch of every version it ended.

**Cause.** `kestrel.aio` runs each call in a `ThreadPoolExecutor`, whose threads Python joins at exit. Only the task's
cancellation ends the call, and `async for` waits without a timeout.

**Fix.** The calls run on daemon threads.

**Test.** `test_a_program_ends_though_a_task_awaits_a_quiet_watch`.

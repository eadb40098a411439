# On a busy core the recoder stalled reads and `close`

**Found by** a model tester. Beside busy processes, a read with a timeout of 200 ms took up to 3 s, and `close` or SIGTERM over 30 s.

**Cause.** The recoder's thread ran as `SCHED_IDLE`. It was preempted while it held the allocator's lock, which has no priority
inheritance, and closing waited for its batch.

**Fix.** The thread has the priority of the rest. A batch is now [bounded in decoded bytes](093-recoding-memory.md), so closing waits for
little. A terminal that queues for the processor already starts no recoding. A higher `nice` value was not tried: it leaves the same inversion.

**Cost.** Recoding competes with the machine's other work until the terminal finds itself short of time.

**Test.** `BackgroundThread.HasItsCallersPriority`.

# SIGTERM left committed batches unanswered

**Found by** a model tester: with the air full, a stop closed a connection on 270 to 570 committed writes, which a stock
client then sends again.

**Cause.** The server waited 3 s, but a batch may wait 9 s for its answer. Nor did it wait for the replies to leave.

**Fix.** It waits for the handover as before, then for every answer, and then up to 1 s for its buffers to empty.

**On the way.** A first test filled the air of a lone server, and passed without the fix. Cutting the air for 3.5 s shows
it every time.

**Cost.** A stop can take up to 14 s, where it took 3.

**Test.** `test_sigterm_waits_for_a_committed_write_that_is_slow_to_air`.

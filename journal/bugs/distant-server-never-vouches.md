# A distant server cannot write a key that others write

**Found by** a model tester, on three real servers at three sites, with no fault. One publisher wrote two keys through all of them. With one site 220 ms from the broadcaster,
none of 16 writes through it was acknowledged, and none of 12 at 205 ms. Most refusals said that the broadcaster was overloaded. The near servers refused a tenth of theirs too, and
took up to 3.2 s over others. The feed was called healthy. At 180 ms, or at 220 ms with a key for each connection, every write was acknowledged.

**Cause,** from reading the code. `timeout_for` in `background_tasks.cpp` gives a small forwarded request 200 ms. A distant one arrives, but its answer is always late, so
`BatchForwarder::forward` repeats it and makes no later one while its batch is open. `ClosedConnections` holds a batch that may overwrite another connection's write until just such a later request comes.
The repeats count as word from the origin, so the batch waits out the 3 s of the queue, and the publisher's other batches wait behind it.

**Fix.** A request gets twice as long as the last one to that broadcaster took, from 200 ms to 1 s.

**Cost.** A server may wait longer for a paused broadcaster before it forwards to the successor: as long again as it has waited, and at most 1 s.

**Test.** `test_a_distant_server_takes_a_write_of_a_key_that_others_write`.

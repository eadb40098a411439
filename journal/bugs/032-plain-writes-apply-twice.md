# A plain write can apply twice

**It cannot be mended in the server.** It comes from [the design of the publishers' port](../front-door.md).

**How it shows.** A stock client resends a write after a lost connection. It applies again, perhaps after somebody's later
write. If the second try is refused, the caller sees `REFUSED` although the first committed.

**Why.** A resent `HSET` is byte for byte a new `HSET` on a new connection, which must be applied. Only the sender can say that two
are one, and `KESTREL.BATCH` is how it does. The same holds for the tail of a transaction that a client sends without its `MULTI`.

A server could refuse a write that equals one whose reply it failed to deliver, if the field has changed since. That was not built. The commonest cause of a resend is a
server's death, which takes that knowledge with it, and a reply that the client's machine took may still be one that the client gave up on. And it would drop the third write
of a script that closes without reading, whenever a price moves back.

**Proof that no server can do better.** Take two histories. In the first, client A writes 2 and loses the reply, client B writes 3, and A's library connects again and resends 2.
In the second, A writes 2, B writes 3, the price really returns, and A connects again and writes 2. Every server gets the same bytes on the same connections at the same
times, so it does the same in both. The second must end at 2, or an acknowledged update is lost. So the first ends at 2 too. A write that the network delivers late, on
a connection whose close has not come, has the same twin: a connection that was idle, and then wrote. In every one of these histories, each acknowledged write is saved and aired.

**What is promised.** A plain write applies at least once, and a batch of [a run](../runs.md) exactly once. This is a limit in the README, and no longer a known issue,
since no program could pass its two expected failures.

**Tests.** `test_a_resent_batch_does_not_undo_a_later_write_though_a_plain_write_does` and `test_a_batch_that_the_network_held_up_on_an_open_connection_does_not_undo_a_later_one`
play the same two histories with numbered batches.

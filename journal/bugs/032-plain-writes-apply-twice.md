# A plain write can apply twice

**It cannot be mended in the server.** It comes from [the design of the publishers' port](../front-door.md).

**How it shows.** A stock client resends a write after a lost connection. It applies again, perhaps after somebody's later
write. If the second try is refused, the caller sees `REFUSED` although the first committed.

**Why.** A resent `HSET` is byte for byte a new `HSET` on a new connection, which must be applied. Only the sender can say that two
are one, and `KESTREL.BATCH` is how it does. The same holds for the tail of a transaction that a client sends without its `MULTI`.

A server could refuse a write that equals one whose reply it failed to deliver, if the field has changed since. That was not built. The commonest cause of a resend is a
server's death, which takes that knowledge with it, and a reply that the client's machine took may still be one that the client gave up on. And it would drop the third write
of a script that closes without reading, whenever a price moves back.

**What to do.** Number the batches.

**Test.** `test_a_plain_write_that_is_sent_again_applies_once` is a strict expected failure. Its three writes are also those of a
price that moves and moves back, which must end at the third. So no server could pass it and be right.

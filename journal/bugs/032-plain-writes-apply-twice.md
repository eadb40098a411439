# A plain write can apply twice

**It cannot be mended in the server.** It comes from [the design of the publishers' port](../front-door.md).

**How it shows.** A stock client resends a write after a lost connection. It applies again, perhaps after somebody's later
write. If the second try is refused, the caller sees `REFUSED` although the first committed.

**Why.** A resent `HSET` is byte for byte a new `HSET` on a new connection, which must be applied. Only the sender can say that two
are one, and `KESTREL.BATCH` is how it does. The same holds for the tail of a transaction that a client sends without its `MULTI`.

**What to do.** Number the batches.

**Test.** `test_a_plain_write_that_is_sent_again_applies_once` is a strict expected failure. Its three writes are also those of a
price that moves and moves back, which must end at the third. So no server could pass it and be right.

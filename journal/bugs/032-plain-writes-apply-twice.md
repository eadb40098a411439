# A plain write can apply twice

**It cannot be mended in the server.** It comes from [the design of the publishers' port](../front-door.md).

**How it shows.** A stock client resends a write after a lost connection. It applies again, perhaps after somebody's later
write. If the second try is refused, the caller sees `REFUSED` although the first committed.

**Why.** A resent `HSET` is byte for byte a new `HSET` on a new connection, which must be applied. Only the sender can say that two
are one, and `KESTREL.BATCH` is how it does. The same holds for the tail of a transaction that a client sends without its `MULTI`.

**What to do.** Number the batches. There is no expected failure of its own, since no server could pass it.
[A delayed write](051-write-after-close.md) has one, with the same effect.

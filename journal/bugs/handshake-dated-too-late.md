# A handshake that was dated too late let an old write undo a later one

**Found by** a reading of the project's own records.

**How it showed.** While a server was paused for 3 ms, a client connected, had its write held up, and wrote a newer value on a pooled connection. Both were acknowledged, and the older stood, at the first try.

**Cause.** The kernel dates a handshake only to a tick. The server took the latest time that this allowed for proof that the connection was open.

**On the way.** Taking the earliest time was tried alone, and taken out. Nine of ten chains of writes that each close at once then ended on an older value.

**Fix.** Only the earliest time is proof. Two things keep that from refusing sound writes. The server notes when its queue of new connections is empty, before each reply and every millisecond.
And connections to one server that each closed before any reply to a write are taken in the order of their handshakes. In 20 chains of 30 writes through one server, none was refused.
TLS never had the fault, since its client writes nothing until the server has answered.

**Cost.** A server without TLS wakes 1,000 times a second. A write that closes at once is refused if a lasting connection wrote its field within about a millisecond before, and has had no reply yet.

**Tests.** `test_nor_does_one_whose_server_was_too_busy_to_accept_its_connection`, `DatedSocketTest.AHandshakeIsNotDatedAfterItsClose` and `ClosedConnection.SoDoThoseThatOneServerIsSlowToAccept`.

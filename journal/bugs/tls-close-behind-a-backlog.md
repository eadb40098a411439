# A write that came with a TLS close undid a later one

**Found by** a model tester, on real processes.

**How it showed.** An asyncio client pipelined 1,700 writes over TLS to a standby that was paused for 0.35 s, closed the
connection, and had a newer value acknowledged by the broadcaster. The older value replaced it in 8 of 12 tries and in 4
of 12, at the servers and at a terminal. With 60 `DBSIZE` in place of the backlog of writes it did in 18 of 18. It never
did with 800 writes, or in 42 tries that closed the TCP connection.

**Cause.** asyncio sends TLS's `close_notify`, and keeps the TCP connection open until the server answers.
`DatedSocket::closed` asked only the kernel. The server learned of a TLS close once it had parsed all the input before it,
and the first writes could commit before then.

**Fix.** Whenever a server asks whether a TLS connection has closed, it also peeks at the end of the input that has yet to
be decrypted. If that looks like an alert, the connection's batches are judged as a closed one's. Each of the tester's two
cases then undid 0 of 12 writes.

**Not built.** Decrypting ahead of the parser needs a bound, behind which a close could still hide. And after a pause, the
thread that forwards batches may run before the one that decrypts.

**Cost.** Each request to the broadcaster copies the unread input of every TLS connection that has batches out, if more has
arrived. That time was not measured. In TLS 1.3 a record with two bytes of data looks like an alert. If one ends the unread
input, the batches in flight can be refused for now where only a closed connection's should be.

**What is left.** A client that pads its TLS 1.3 alert, and also leaves TCP open, is not recognised until the alert is decrypted.

**Tests.** `test_a_write_that_comes_with_a_tls_close_does_not_undo_a_later_one`, for TLS 1.2 and 1.3, and
`DatedSocketTest.WhatLooksLikeATlsCloseCountsUntilItIsDecryptedOrMoreFollows`.

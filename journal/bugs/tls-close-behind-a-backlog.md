# A write that came with a TLS close undid a later one

**Found by** a model tester, on real processes.

**How it showed.** An asyncio client pipelined 1,700 writes over TLS to a standby that was paused for 0.35 s, closed the
connection, and had a newer value acknowledged by the broadcaster. The older value replaced it in 8 of 12 tries and in 4
of 12, at the servers and at a terminal. With 60 `DBSIZE` in place of the backlog of writes it did in 18 of 18. It never
did with 800 writes, or in 42 tries that closed the TCP connection.

**Cause.** asyncio sends TLS's `close_notify`, and keeps the TCP connection open until the server answers.
`DatedSocket::closed` asked only the kernel. The server learned of a TLS close once it had parsed all the input before it,
and the first writes could commit before then.

**On the way.** The first fix looked for a record of an alert's size at the end of the unread input. A client that padded its TLS 1.3 alert still undid 8 of 8 writes.

**Fix.** `TlsAlertFinder` deciphers each record as it arrives, with the session's own secret, and keeps only its type. Whenever a server asks whether a connection has closed,
it gives the finder the unread input too. A padded close then undid 0 of 8.

**Not built.** Decrypting ahead of the parser needs a bound, behind which a close could still hide. And after a pause, the
thread that forwards batches may run before the one that decrypts.

**Cost.** All input under TLS 1.3 is deciphered twice. That time was not measured.

**Tests.** `test_a_write_that_comes_with_a_tls_close_does_not_undo_a_later_one`, for TLS 1.2 and 1.3, and
`TlsOverDatedSocket.*`.

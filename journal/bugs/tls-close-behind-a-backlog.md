# A write that came with a TLS close undid a later one

**Found by** a model tester, on real processes.

**How it showed.** An asyncio client pipelined 1,700 writes over TLS to a standby that was paused for 0.35 s, closed the
connection, and had a newer value acknowledged by the broadcaster. The older value replaced it in 8 of 12 tries and in 4
of 12, at the servers and at a terminal. With 60 `DBSIZE` in place of the backlog of writes it did in 18 of 18. It never
did with 800 writes, or in 42 tries that closed the TCP connection.

**Cause.** asyncio sends TLS's `close_notify`, and keeps the TCP connection open until the server answers.
`DatedSocket::closed` asks only the kernel. The server learns of a TLS close once it has parsed all the input before it,
and the first writes can commit before then.

**Fix.** None has been tried.

**Test.** `test_a_write_that_comes_with_a_tls_close_does_not_undo_a_later_one` in
`tests/end_to_end/test_known_client_faults.py` is an expected failure.

# At a distant site, commands say that no server is broadcasting

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** "The commands take any server's `server.toml`", and every server gives the same verdict on the feed's health (docs/operations.md).

**How it showed.** The sites A, A and B are 280 ms apart, and the feed is healthy with its broadcaster at A. `status`, `add-field` and `publisher add`
are run at B. Each exited with 1, in 3 of 3 runs. In the one run that tried them, `handover`, `schema`, `publisher rotate`, `seats apply` and
`add-channel` failed too. At 160 ms all worked.

**Cause**, from reading the code. `gather_reports` (src/server/status/server_reports.cpp) allows 1 s for a new connection, its TLS and the call, which
take about four round trips. Every retry opens a new one. `kCallTimeout` in src/tools/admin/operator_calls.cpp is 1 s too.

**Fix.** A command's first call to a server has 3 s more, for the connection. A command that only seeks the broadcaster still waits just 1 s for the others once it has found it.

**Cost.** `status` waits about 3 s for a paused or dark server, and so does the end of a change of schema or publishers.

**Test.** `test_a_command_reaches_a_distant_broadcaster`, at 600 ms.

# A stopped Python publisher's batch undid its successor's

**Found by** a model tester, on three real servers.

**How it showed.** A publisher stopped in an outage, and a new one had the current values acknowledged. An old batch replaced them 11 to 42 s later.
That took a forked worker, or a way back from the first server that mended last.

**Cause.** The publisher gave a connection up with an ordinary close. The kernel then goes on sending the backlog, with the close behind it. While a child holds the socket, there is no close at all.

**Fix.** It dissolves the connection, which discards the backlog whoever else holds the socket. A process that is killed discards it too, unless it has such a child.

**Cost.** A reset is sent only once. So a server now probes a connection that has been idle for a minute, where it waited two hours.

**Test.** `test_a_publisher_that_has_stopped_sends_no_more_of_its_backlog_though_it_has_forked`.

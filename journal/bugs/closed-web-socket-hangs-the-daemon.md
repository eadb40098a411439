# One WebSocket that was closed without a FIN kept the daemon from stopping

**Found by** a model tester.

**How it showed.** After SIGTERM the daemon closed its port and never exited, so no new one could start.

**Cause.** Beast ends a WebSocket by reading the raw socket until its end, outside the stream's timer.

**Fix.** The transport does that read itself, under the timer.

**Test.** `test_a_web_socket_that_is_never_hung_up_does_not_keep_the_daemon_from_stopping`.

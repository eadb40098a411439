# A server that cannot reach the broadcaster stays ready (open in part)

**Found by** a model tester, in 0.5.0.

**How it showed.** The link between the broadcaster and one standby was cut. The standby's `/ready` gave 200, and each write to it ended
after 9 s with a closed connection.

**Cause.** `serves_publishers` asks only whether versions are applied.

**Fix.** `/ready` fails once the server has not heard the broadcaster for 4 s. After 1 s it offers no more batches, so that it can refuse them.

**Left.** A write of that first second still ends after 9 s with an unknown outcome (`ClosedConnection.AWriteThatNeverReachesTheBroadcasterIsRefused`).

**Test.** `test_a_server_that_cannot_reach_the_broadcaster_is_not_ready`.

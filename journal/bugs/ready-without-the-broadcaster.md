# A server that cannot reach the broadcaster stays ready (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** The link between the broadcaster and one standby was cut. The standby's `/ready` gave 200, and each write to it ended
after 9 s with a closed connection.

**Cause.** `serves_publishers` asks only whether versions are applied.

**Fix.** None has been tried.

**Test.** There is none yet.

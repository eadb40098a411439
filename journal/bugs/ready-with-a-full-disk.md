# A server with a full disk said that it was ready, and refused every write

**Found by** a model tester, on real servers, in 4 of 4 runs.

**How it showed.** The server stayed a standby, with `/ready` at 200, for all of the 40 s watched, at version 53 against 1,636. So a load balancer kept it.
Each write waited 4 s and was refused. `kestrel status` exited with 1, although the manual said that one full disk leaves the feed healthy.

**Cause.** Ready meant only that the server had once caught up. One whose member of the log has stopped applies nothing, and nor does one that is cut off.

**Fix.** `/ready` gives 503 once the server has applied no version for as long as it holds a write, whatever the reason. `kestrel status` was right, since the
feed has lost a server. The manual had meant a nearly full disk, and now says so.

**Cost.** While no server broadcasts, all of them give 503. They refuse writes then anyway.

**Test.** `test_a_server_that_applies_no_versions_turns_a_load_balancer_away`.

# A server with a full disk says that it is ready, and refuses every write

**Open.** A model tester found it on real servers, in 4 of 4 runs. No fix was tried, and it has no test.

**How it shows.** The server stayed a standby, with `/ready` at 200, for all of the 40 s watched, at version 53 against 1,636. So a load balancer keeps it.
Each write waited 4 s and got "no server is broadcasting", while another server was. `kestrel status` exited with 1, although the manual says that one
full disk leaves the feed healthy.

**Cause.** Its member of the log stops, so it applies nothing. Why it stays ready was not traced.

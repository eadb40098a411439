# Sites that were all over 250 ms apart never came on air

**Found by** a model tester, on real servers. Release 0.5.0 was not run.

**How it showed.** Three sites 280 ms apart all voted, but two servers stayed `starting` and nobody broadcast, in 3 of 3 runs.

**Cause.** The write with which a server joins the log had 500 ms, and takes two round trips at a follower.

**Fix.** It also gets the time that the supervisor's own writes have lately taken.

**Test.** `test_sites_that_are_all_far_apart_come_on_air`.

# `status` fails while a witness or sites are being added

**Found by** a model tester, in 0.5.0.

**How it showed.** The manual says to wait for `kestrel status` between restarts. It succeeded only after the last.

**Cause.** The servers compare the settings with which they started, and each difference is a problem.

**Fix.** Each server also reports what its file says now. A difference in sites, witnesses or destinations is only a caution while all files agree.

**Cost.** The feed is healthy though a server that was never restarted goes by the old setting.

**Test.** `test_the_feed_is_healthy_between_the_restarts_that_give_it_sites`.

# With one link cut, a restart of the third server stopped the feed

**Found by** a model tester, on 0.5.0.

**How it showed.** The link between s1 and s3 was cut, and s2 restarted. All three ran, and no write was acknowledged in 60 s.

**Cause.** The log needed a new generation, for which s1 and s3 had to hear each other. Moving etcd's leadership to s2 was tried first, and did not help.

**Fix.** A supervisor that waits for a silent server asks the others to pass on its report, and a seeder gets its promise the same way.
The messages are the same, and the models already let them take any time.

**Cost.** While a supervisor waits for a dark machine, each look at the others takes half a second longer. A log is not passed on, so a seeder must still reach the best one.

**Test.** `test_the_only_server_that_reaches_both_others_can_restart`.

# A member left while its promotion was committing

**Found by** `test_three_of_five_restart_by_themselves_once_the_lost_two_are_replaced`, once, in `make test` at a load of about 150.

**How it showed.** Three of five servers restarted after the other two had been replaced. They then waited for those two for good. Nothing was lost.

**Cause.** By the logs, the seeder stalled for about 2 s just after the second server had asked to be promoted. That server gives up after 1 s without a sponsor that writes, so it ended its member.
The promotion then committed. That left two voters, one of them gone, and a log of two voters cannot be seeded again while any server is silent.

**Fix.** Once it has asked to be promoted, a member waits 15 s for its sponsor, unless the sponsor says that it has stopped.

**Cost.** A sponsor that dies in those few milliseconds holds up that one server for 15 s.

**Test.** `Promotion.IsAwaitedThroughAStallOfItsSponsorButNotOnceThatHasStopped` checks the rule alone. The stall has not been made on demand on real processes. A longer stall, or a crash of the second server
before the third has joined, still leaves the feed waiting for the silent servers or for `kestrel replace`.

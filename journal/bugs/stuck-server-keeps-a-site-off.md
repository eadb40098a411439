# A server without its log lets one site acknowledge alone

**Found by** a model tester, on five real servers placed 4+1. The single server was stopped with SIGTERM. Meanwhile the disk of one of the four was filled, and its etcd member was killed, so that it could not rejoin.
The single server returned and voted, and `only_site_left` was false. It was then killed, and the large site acknowledged 6 of 6 writes alone. After that site's loss and `survive`, all six were gone.
Where the disk filled only after the return, none was acknowledged. The feed was unhealthy in both runs, for the full disk.

**Cause,** from reading the code. `Holders` takes its `SavingRule` only when a version is applied, but `heard` counts with it at every heartbeat. So a server that applies nothing goes on
calling versions saved by a rule in which the other site is off. Its heartbeats carry that, and every other server takes the greatest `saved` that it hears.
The large site must be a majority without that server, which takes four of five. An old list of servers stays in the rule likewise, but that was not run.

**Fix.** By its own count, a server calls nothing saved beyond the last version that it has applied. It acknowledges only versions that it has applied, so its own replies come no later.

**Test.** `test_a_full_disk_does_not_keep_a_returned_site_off`.

# Sites over 200 ms apart stop when the one with etcd's leader is lost

**Found by** a model tester, on real servers behind the lab's router. The feed was healthy, and then the site of etcd's leader was cut off and killed. With the other two of
1+1+1 at a round trip of 220 or 240 ms, nothing was acknowledged and no server broadcast for the 60 s of each run. Five as 2+2+1 stopped likewise at 210 ms, until the site returned.
At 140, 165 and 185 ms, publishing resumed within 4.2 s. The manual says that both layouts go on through the loss of any site, and names no greatest distance.

**Cause.** `etcd_process.cpp` fixes the election timeout at 200 ms. A new leader steps down unless a quorum answers within that time, and etcd's log showed this about once a second.
The first leader needs no election, since it seeds the log alone, so nothing shows the fault beforehand.

**Fix.** A member's election timeout is twice the round trip to the farthest server, within 0.2 and 2 s. That is the kernel's least round trip on the supervisor's connections,
which a busy machine does not lengthen.

**Cost.** Where any two servers are over 100 ms apart, their members notice the loss of a leader later.

**Left.** A member keeps the timeout with which it started, so it does not allow for a distant server that was off or not yet added then.
`test_a_server_allows_for_a_distant_one_that_was_off_when_it_started` is the expected failure. It reads the member's timeout, and holds no election.

**Test.** `test_three_distant_sites_go_on_without_the_one_that_leads_the_log`.

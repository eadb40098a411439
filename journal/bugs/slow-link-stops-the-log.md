# One slow link stops the feed (open in part)

**Found by** a model tester, in 0.5.0.

**How it showed.** Under a load of 3 Mbit/s, what etcd's leader sent was slowed to 1 Mbit/s. All three members stopped within 40 s, and had
not gone on when either of two runs ended. A joiner on such a link also kept a restarted server out, and no write was acknowledged in 62 s,
nor in 200 s.

**Cause.** By reading, a leader gives way for a slow disk but not for a slow link, and the others must then copy its log through that link.
A learner is never evicted while its supervisor answers.

**Fix.** A leader offers its place when writes have waited, twice within 3 s, while two of its connections had more to send than the network took.
Offers alone failed in 4 of 6 runs at 600 kbit/s, since they wait behind the backlog. So after two vain offers, or one and a failed write, it ends its member, provided that a majority of the servers vote without it.
A learner whose link has held its copy under 1 MB/s for 5 s says so. It then joins last, and one with a sound link may take its seat.
A fixed time for each learner would have made large logs evict each other. In one run each, the longest stops were 2 s and 8.5 s.

**Cost.** Where every link is too slow, the leadership moves about three times in 30 s.

**Left.** A server may never join over a link that the log fills. If all members stop anyway, the best log must still be copied through its server's link, unless another disk holds it too.
`DiskRule.ALogThatAnotherServerHoldsTooIsNotCopiedThroughASlowLink` is the expected failure of that.

**Tests.** `test_a_leader_with_a_slow_link_gives_way` and `DiskRule.AServerWithASlowLinkJoinsLast`.

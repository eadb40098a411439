# Batches that read could fill the log's quota

**Found by** a model tester, on real processes.

**How it showed.** In a blackout, ten connections retried a numbered batch that had read 4 MB. The log grew by 10 MB a second until etcd
had no space, and the feed did not come back.

**Cause.** What a batch reads goes through the log and takes no air, so nothing limited it. A repeat got its rows logged again even while
publishing was closed, when nothing is trimmed.

**Fix.** While publishing is closed, a repeat that reads gets `TRYAGAIN`. At other times reads may put 16 MiB a second in the log, where
trimming frees about 40. With no fault, and on a busy machine, the old code reached 26 MB a second and 7% of the quota.

**Cost.** Batches that read more than that wait, and after 3 s are refused for now.

**etcd's memory.** Under such batches etcd still took up to 2.4 GB, since it keeps 5,000 to 6,000 of its own entries, each of up to 256 KiB. `LogThinner` now
puts empty writes among large entries, so that they average 48 KiB. On a lone server, with three connections whose batches each read 3.8 MB, in one run of 160 s each:

| | Peak resident | Of which not files, at the end | Batches acknowledged |
|---|---|---|---|
| Before | 1,718 MB | 1,242 MB | 703 |
| After | 729 MB | 399 MB | 703 |

Smaller pieces would have cost more commits for each entry, and a lower rate of reads would have refused batches that work today. The cost is 32 small writes,
sent together, for each 1.5 MB over that average, which a full link of 40 Mbit/s also passes. A member that lags then needs a snapshot sooner. The tester's run of ten minutes was not repeated.

**Tests.** `OneMember.SmallWritesArePutAmongLargeOnes`, `SequencerTest.WhilePublishingIsClosedARepeatPutsNoRowsInTheLog` and `ReadsPutNoMoreInTheLogThanTrimmingFreesAndHoldUpNoOtherPublisher`.

**While servers rejoin.** A model tester then measured 0.7 GB when calm, 1.2 GB after single kills and 2.3 GB under repeated faults. Only etcd's leader grew, at the rate of the log, from the moment
that a server joined. That fits etcd's rule of dropping no entry until 30 s after it has sent a snapshot, which every server that starts needs, and which no flag changes.
Each server now tells the others its member's memory, and reads get 1 MiB a second while any holds over 640 MiB. In one run each of the tester's twelve faults, on three servers:

| | Most memory that is not files | Pages of the database, at most | Reading batches acknowledged |
|---|---|---|---|
| Before | 1,435 MB | 538 MB | 1,409 in 213 s |
| After | 753 MB | 520 MB | 807 in 162 s |

The cost is that such batches slow down or are refused for now after a start. After a restart of all that lasted 75 s, in which they ran at a tenth of their rate.
Changes are not slowed, so while servers keep starting less than 30 s apart, the leader still grows by what the link carries. The manual allows for that.
`SequencerTest.ReadsSlowDownWhileTheLogHoldsMuchMemory` is the test. No test covers the reading of the member's memory.

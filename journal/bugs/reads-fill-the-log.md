# Batches that read could fill the log's quota

**Found by** a model tester, on real processes.

**How it showed.** In a blackout, ten connections retried a numbered batch that had read 4 MB. The log grew by 10 MB a second until etcd
had no space, and the feed did not come back.

**Cause.** What a batch reads goes through the log and takes no air, so nothing limited it. A repeat got its rows logged again even while
publishing was closed, when nothing is trimmed.

**Fix.** While publishing is closed, a repeat that reads gets `TRYAGAIN`. At other times reads may put 16 MiB a second in the log, where
trimming frees about 40. With no fault, and on a busy machine, the old code reached 26 MB a second and 7% of the quota.

**Cost.** Batches that read more than that wait, and after 3 s are refused for now.

**Not mended.** Under such batches etcd took up to 2.4 GB, since it keeps over 5,000 of its own entries of 256 KiB. The tester's run of ten minutes was not repeated.

**Tests.** `SequencerTest.WhilePublishingIsClosedARepeatPutsNoRowsInTheLog` and `ReadsPutNoMoreInTheLogThanTrimmingFreesAndHoldUpNoOtherPublisher`.

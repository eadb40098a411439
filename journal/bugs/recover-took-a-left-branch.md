# `recover` preferred a checkpoint of a lost branch to the sound log beside it

**Found by** a model tester, on three real servers, two of which had old disks.

**How it showed.** A server came back with checkpoints of a branch that the others had left, rejoined and acknowledged 100
writes. `recover` on it offered the lost branch, with one record.

**The cause.** It took the newest checkpoint, even if only an older one led into the log.

**The fix.** A checkpoint that a sound log of a later lineage does not continue is tried last.

**The cost.** None.

**The test.** `test_recover_follows_the_log_past_a_checkpoint_of_a_branch_that_was_left`.

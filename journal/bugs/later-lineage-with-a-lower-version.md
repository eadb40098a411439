# The advice and `recover` passed over a checkpoint of a later lineage

**Found by** a model tester, on real servers.

**How it showed.** After a restore and a double loss, the servers advised `recover` on one that had been off since before the restore. It went ahead,
and 30 acknowledged writes in another's checkpoint were lost.

**The cause.** A checkpoint counted as later only if its version was higher too, and a restore takes the versions back.

**The fix.** Both compare the lineage first. The servers still go on if a later lineage was never heard, has no later version and lies beside a sound log,
since 0.3.0 leaves such a checkpoint when a start is cut short. It costs nothing.

**The test.** `DiskRule.ACheckpointOfALaterLineageIsLaterWhateverItsVersion`. It covers the advice, and no test covers this refusal by `recover`.

# A killed restore left a checkpoint that `recover` preferred to the log

**Found by** a model tester, who killed `restore` between its two files.

**How it showed.** The feed ran on in its old lineage. A later `recover` offered only the old backup's version.

**The cause.** The checkpoint was written before the permit, and the highest lineage's file was believed for ever.

**The fix.** A note names the lineage before either file is written. While it stands without that permit, `recover` and
`restore` pass the checkpoint over, and the next start removes it. Writing the permit first would have left a permit with
no records. For what earlier releases left, a checkpoint that only begins a lineage above a sound log's is passed over too.

**The cost.** Two more syncs in `create`, `restore`, `recover` and a lone server's start.

**The test.** `test_a_restore_that_is_cut_short_leaves_nothing_that_recover_believes`.

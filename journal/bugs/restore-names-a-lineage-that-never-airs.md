# A restore named a lineage that never aired

**Found by** a model tester, on real processes.

**How it showed.** An archive refused the lineage that `restore` or `recover` had printed.

**Cause.** The command printed the permit's number, and the start that follows takes a later one.

**Fix.** It now waits for the quorum first, and prints the lineage of the running log. For servers that are stopped, it says that their start will take a later one.

**Test.** `test_the_bundles_of_three_moves_restore_a_feed_that_has_lost_every_disk`.

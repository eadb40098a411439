# A rebuild took a lineage below the one on air

**Found by** a model tester, on real processes.

**How it showed.** After a restore under a fast clock, the rebuilt feed acknowledged writes that every terminal ignored.

**Cause.** The lineage came from the clock alone.

**Fix.** It is also above all that the bundles beside `root.key` hold or have heard.

**Tests.** `test_a_rebuild_takes_a_lineage_above_the_one_that_its_bundles_know`.

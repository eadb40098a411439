# A server whose restore was done again elsewhere could not join

**Found by** a model tester, on real servers.

**How it showed.** A server was restored and died before its start. The restore was done again on another, and the feed went on. When the first returned it
could not join, and one other server's restart then stopped all. Its message had `THEIRS` in place of the lineage.

**Cause.** Its permit was below the running site. So is a new one from an empty disk and a slow clock, which [must not be dropped unseen](restore-without-effect.md).

**Fix.** The permit is out of date if its server is no voter of that site, and it was written before the site began, by a clock that is corrected by the others'.
The server then joins, and keeps the restored checkpoint in `data/discarded`. In any other case it waits as before, and names the lineage.

**Cost.** A new restore is taken for an old one if it is done on an empty disk of a server that does not vote, while no other server answers, by a slow clock that is set before the start.
Nothing acknowledged is lost by that. Beside a site whose number is ahead of the clock, an old permit still waits.

**Tests.** `test_a_restored_server_joins_the_restore_that_was_done_in_its_place` and `RivalSites.APermitBelowASiteIsOutOfDateOnlyIfItsServerAndItsClockShowIt`.

**Still open.** The new restore that is taken for an old one has the strict expected failure `RivalSites.ANewRestoreOnANonVoterIsAskedAboutThoughItsClockWasSlow`.

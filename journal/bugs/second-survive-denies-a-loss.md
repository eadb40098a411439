# A second `survive` said that no acknowledged update was lost

**Found by** a model tester, on real processes.

**How it showed.** The larger site had acknowledged a write alone. The first `survive` was killed after its order, with its warning still in a buffer. The second said that nothing was lost.

**Cause.** The verdict judged the log that the first run had begun, in which the other site had never voted.

**Fix.** A log that began for this site alone, or a permit, gets a verdict of its own: what the other site held may be lost, and only the first run could tell. The first verdict is flushed before anything changes.
Storing it with the permit was not chosen, since it would need a new format and would have to outlive the permit.

**Tests.** `DiskRule.ASurvivorIsSureOfEveryUpdateOnlyIfTheOtherSiteWasNoQuorum` and `test_a_survivor_that_restarts_waits_for_the_operator`.

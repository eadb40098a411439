# `survive` said that nothing was lost when writes were

**Found by** a model tester, on real processes.

**How it showed.** The other site had been told to go on alone while the survivor was down. Only the verdict's next line hedged.

**Cause.** The verdict went by the voters in the survivor's old log.

**Fix.** A survivor that has restarted beside a voter of the other site says that updates may be lost.

**Tests.** `DiskRule.ASurvivorIsSureOfEveryUpdateOnlyIfTheOtherSiteWasNoQuorum`.

# `transact` stayed stale until its deadline after a new lineage

Found by a model tester. A lone server restarted while the function computed after its last read. The call raised
`Stale` after 45 s on a live terminal.

**Cause.** A pinned run waited out a gap before it committed, and a new lineage looks like a gap that never ends.

**Fix.** A pinned run gives up when the lineage has changed, and the function runs again.

**Cost.** None.

**Test.** `Endings.AFunctionRunsAgainIfANewLineageBeginsAfterItsLastRead`.

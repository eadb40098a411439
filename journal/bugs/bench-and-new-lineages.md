# The bench called every restart of all servers a broken promise

**Found by** the fault runs, in 6 of 6.

**How it showed.** Each run had one violation of P6, "the air changed to lineage", and hundreds of P2, for every answer from before it.

**Cause.** The checker knew one lineage for a run. Since [the fix for old disks](../generation-lineages.md), a restart of all servers begins a new one. The audit had learnt that, and the bench had not.

**Fix.** The checker allows one rise after each stop of all servers, and nothing else. It still judges all the versions as one history, and an answer's lineage must have aired.

**Test.** `CheckTest.AllowsOneHigherLineageForEachStopOfAllServers`.

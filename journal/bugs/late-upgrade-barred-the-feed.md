# A server that was upgraded late stopped the whole feed

**Found by** a model tester, on real servers of 0.3.0 and of this release.

**How it showed.** One server was down at the upgrade. It came back with 0.3.0, heard the air, and was then upgraded. Every server refused everything from then on.

**Cause.** 0.3.0 saves only the number of the lineage that it has heard. This release read every such number as the origin of a site, which is later than the real one
if the number is that of a generation. Heartbeats then took it to every disk.

**Fix.** Such an origin is marked as a guess, and gives way to a named site whose own lineages have reached the number. Reading it as no site at all would have
let an abandoned site of 0.3.0 step above its successor.

**Cost.** One byte in a heartbeat and in `highest-air`.

**Test.** `AirRank.AsAnEarlierReleaseSavedItIsASiteOfItsOwnUntilANamedSiteReachesItsNumber`.

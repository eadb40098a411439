# The announced cycle was too long after a takeover from a lagging bookmark

**Found by** the simulation, in seed 8104884 of 10,000.

**How it showed.** On 521 kbit/s, the announced cycle rose to 8.4 s after a takeover, while the real one was 6.0 s. A terminal would then allow an age of 13.5 s where P4 allows 12.1 s.
No answer in the run was too old.

**Cause.** A sender airs a few pages after its last bookmark, so its successor counts no wait for those. It looked for them just after the bookmark's place. But that place is where the monitors had got to,
and here it was five pages of ten behind the sender. So two pages that had just aired kept their old waits.

**What failed on the way.** Two cuts of the sender from the log, in 36 scripted variations, did not show it. A trace of each page's airing and of the longest wait did.

**Fix.** A bookmark counts no wait for the pages that its sender has next in turn. The first fix had the successor guess them, which [shortened the cycle at every takeover](takeovers-shorten-the-cycle.md).

**Cost.** After such a takeover the announced cycle can be shorter by those pages' share, until the disk comes round.

**Test.** `Disks.ASuccessorCountsNoWaitForThePagesThatItsBookmarkHadNextInTurn`, which failed without the fix. The seed passes.

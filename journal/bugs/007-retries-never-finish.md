# A snapshot that is tried again never finishes in the least cache (open)

**Found by** the simulation, in seed 913164, and then scripted: two steps of 60 records of 824 bytes, a cache of 256 KB, and a link of 750 kbit/s.
All eight tries abort with "the snapshot's old versions have left the air".

**Cause.** Every update rewrites a whole record, so old values would take about a third of the link, and do not air. A try can then finish only with all its records in hand.
They take about 100 KB, and the trails of retries may have a third of the cache, less what reads hold.

**What was tried.** [A longer queue and a larger default share](008-aborts-in-waves.md) do not reach this load. Giving trails half of the cache did not help either: every try still aborted,
so that was undone. Why half is too little was not traced.

**Test.** `KnownFault.ASnapshotThatIsTriedAgainWithTheSameStepsFinishesInTheLeastCache` is a strict expected failure.

# A snapshot that is tried again never finishes in the least cache (partly fixed)

**Found by** the simulation, in seed 913164, and then scripted: two steps of 60 records of 824 bytes, a cache of 256 KB, and a link of 750 kbit/s.
All eight tries abort with "the snapshot's old versions have left the air".

**Cause.** Every update rewrites a whole record, so old values would take about a third of the link, and do not air. A try can then finish only with all its records in hand.
They take about 100 KB, and the trails of retries could have a third of the cache, less what reads hold.

**What was tried.** [A longer queue and a larger default share](008-aborts-in-waves.md) do not reach this load. Half of the cache for trails did not help.
A trace showed two reasons. The 122 keys are reckoned at about 1,190 bytes each, which is over half. And while the second step's records come in, each try aborts
after about 5 s, so eight tries are spent before the last has come.

**Fix.** The trails of retries may have two thirds of the cache, less what watches take. Watches may have three quarters, so trails still give way first.

| Their share | In 20 cycles of 16 s |
|---|---|
| A third | All 43 tries aborted. |
| Two thirds | The eleventh try, which began after 68 s, finished. |

**Cost.** While a snapshot is being tried again, its records may evict twice as many pages.

**What is left.** The early tries are wasted, and steps whose records pass two thirds of the cache still need old values. A retry that took its version only
once its whole trail was in hand should need fewer. That was not built.

**Test.** `KnownFault.ASnapshotThatIsTriedAgainWithTheSameStepsFinishesInTheLeastCache` demands an end within ten cycles. Its limit of eight tries is still a strict expected failure.

# A snapshot that is tried again never finished in the least cache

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

**The wasted tries.** `with_snapshot` now waits between two tries until the steps that two of them have asked for are in hand. The scripted case takes 6 tries in
place of 11. It ended 95 s after its start in place of 71 s, and after 51 s before [the air of small caches changed](005-reads-in-short-bursts.md) in the same work. Each is one run.

| Option | Why not |
|---|---|
| The next try's first read waits | A read with a short wait of its own would throw where it used to answer. |
| Wait after every abort | Steps that ask for new keys each time would wait a turn for nothing. Links that move would move further meanwhile, so each step is awaited only once. |

The wait ends at twice a snapshot's life, or at half of the call's remaining time.

**What is left.** Steps whose records pass two thirds of the cache, or whose keys differ in every try, still need [old values](008-aborts-in-waves.md).

**Test.** `KnownFault.ASnapshotThatIsTriedAgainWithTheSameStepsFinishesInTheLeastCache` demands an end within ten cycles and eight tries.

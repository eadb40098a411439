# What fresh seeds found in small caches (open in part)

**Found by** the simulation. Ten of 4,700 fresh seeds failed, all in caches of under 520,000 bytes. None gave a wrong value.
Seeds shift with the air, so each holds only for its commit.

| Commit | Seeds | Failed |
|---|---|---|
| ad4f9447 | 2,000 from 5,000,000 | 5000692, 5001178, 5001890 |
| 4d27d5d0 | 1,500 from 5,100,000 | 5100245, 5100253, 5100725 |
| 605cb595, with the fixes for those six | 1,200 from 5,200,000 | 5200710, 5200877, 5200982, 5201170 |

## Mended

| Seeds | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 5000692 | An answer at version 353 after report 356 had reached the terminal | With the packets of three blocks mixed, a full cache gave up two blocks of reports while it kept 81 KB of sums for pages. To the terminal that is a lost packet, so it answered within its 600 ms. | Blocks that no whole one has overtaken are the last saving of all. Hopeless blocks go as early as before, once a later one is whole. | `Bulk.KeepsAnUnfinishedBlockOfReportsToTheLastUnlessALaterOneHasCome` |
| 5001178, 5001890 | Over the limit | A range watch let go of its reserve only at a scan that succeeded, and a full cache lacks the pages for one. | The reserve is cut at once. | `SmallCache.GivesUpTheReserveOfAWatchThoughItLacksThePagesOfItsKeys` |
| 5100253 | Over the limit | A reserve of a third of the cache was never asked to give way. | [Watches give way last](watches-pass-a-small-cache.md). | See there. |
| 5100725 | Over the limit | While no report of the first section came whole, the other's whole ones piled up with no bound: 585 KB after 30 s in the test. | Out of memory, a stream also gives up whole reports that wait. | `SmallCache.KeepsItsLimitWhileNoReportOfTheFirstSectionArrives` |
| 5201170 | Over the limit | Reports behind a hole were skipped for memory only in a gap, and tuning in is none. | They are skipped before a section has begun too. | `SmallCache.KeepsItsLimitWhileItCannotTuneIn` |
| 5200877 | A small read was refused | A pinned range that waited for old keys collected every record of their page: 212 of them, 800 KB. | It collects no more than its limit. | `SmallCache.RefusesNoPinnedRangeForTheKeysPastItsLimitOnTheSamePage` |

**The cost.** Unfinished or forged blocks of reports can displace sums and old values in a full cache, until a later block is whole or for 4 s.

## A fault of the checker

Seed 5100245 called an answer silent for 0.79 s. A sender had announced the first 9,968 bytes of a report, and its successor then sent all 12,058 in one part.
The tap knew a part by its start alone, and so missed 2,090 new bytes. It now counts bytes, which is also stricter: a repeat that is cut differently was news, and is none now.
`Tap.TakesAPartOfAReportForNewsOnlyIfItHasNewBytes` shows both.

## Open

Neither has a scripted test, and no fix was tried.

- **5200710:** 294,495 bytes in a cache of 290,700. Tracked records took 190 KB, and by the counts most belonged to the trails of snapshots, which may take two thirds of the cache and are no saving.
  To cut them could undo [the end of retries](007-retries-never-finish.md).
- **5200982:** 302,750 bytes where 292,695 are allowed, in a cache of 129,296, which is half the least that a terminal accepts. Followed pages of keys took 66 KB, and are no saving either.

# What fresh seeds found in small caches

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

## The list of savings was not complete

| Seed | Held | Of which |
|---|---|---|
| 5200710 | 294,495 bytes in a cache of 290,700 | 167 KB of tracked records, mostly for the trails of snapshots |
| 5200982 | 302,750 where 292,695 are allowed, in a cache of 129,296 | 66 KB of followed pages of keys, and 50 KB of cached pages, which scans protected |
| 6001231 | 183,820 where 179,405 are allowed, in a cache of 133,002 | 94 KB and 43 KB of the same |

**Cause.** Trails, followed pages, protected pages, the least rings and deferred frames were no savings. Followed pages had no bound at all:
sixteen scans of keys of 100 bytes took the least cache to 394,058 bytes.

**Fix.** All of them now give way, in the loop that ends each step of the core and each piece of a read's work. It stops only when the terminal is within its cache,
or has at most 144,000 bytes besides its models and what is arriving, or holds nothing but small watches. The order is: deferred frames, the trails of standing snapshots,
earlier copies, reserves, the least rings, protected pages, the trails of retries and followed pages. Steps and pages go one at a time. The page that was followed last
goes first, so older scans end and make room. Watches never end, so the newest is refused once their pages take 72 KB and a quarter of the cache.

| Option | Why not |
|---|---|
| Give way down to the cache's limit, however small | Where models and arriving packets fill the cache, no read would ever end. |
| Refuse a page or a step as it is taken | What fits then may not fit when a large report arrives, so it must be able to go later in any case. |
| Let a retry lose one record at a time | It was built. In six runs with and without it, the same snapshots finished, so it was taken out. |

**Cost.** At such a peak a retry loses a step's records, and a scan a page, and each waits a turn for them. The least cache refuses some of sixteen
watches on prefixes of long keys, which it used to take by passing its limit.

On fcab1f36 seed 5200982 passes. Seed 5200710 keeps its limit, and fails later for [another reason](old-values-outgrow-a-small-cache.md).

**Tests.** `LongKeys.ScansThatNeedMorePagesThanFitEndOneAfterAnother`, `LongKeys.WatchesThatNeedMorePagesThanFitAreRefusedAndLeaveRoomForAScan` and
`KnownFault.TheRecordsOfASnapshotThatIsTriedAgainGiveWayToTheCachesLimit`.

# Every weakened check, and its verdict

A model's review of 0.3.0 listed the tests and checkers that had been eased. Each original was put back and run, unless its row
says "by reading". The verdicts are model-made.

## Put back, and passing

| Eased by | Check | Now |
|---|---|---|
| bcc36ab | `HandoversOnASlowLinkKeepToTheRate` | Back |
| 4d78a7c | Ten minutes of random packet sizes in `SendQueue` | Back, beside the scripted one |
| 70814ef | `HeavyLoss`, by one wait | Back, beside the median of three |
| 7e93008 | A watch that is too large is refused within 1 s | Back |
| 4846010 | `SolvesForPagesThatTheCacheHasChangedOrDropped` after 8 s | Back |
| 21c02c2 | Damaged pages of 24 rows, every copy | Back. It takes 3.6 s. |
| 1a9cf35 | Frames of a later release under load | Back, beside the idle one |
| 7f6bd6f | `AGroupWhoseFrameIsLateCostsTheOthersNoPage` | Back, beside the unit test |
| 878a4a1 | A replay after deaf monitors | Back, beside the unit test. It was said to pass without its defence, which was not tried again. |
| db86dad | The simulation's 200 KB for a cache, and what counts as tiny | The stricter of both forms. The original passed 700 seeds' checks of memory. |
| 2c547a3 | A change airs within 10 s of its commit or of a second takeover | Back for any trouble of one server. The time also starts again in a storm at the monitors, or while two servers are in trouble, which the first form never met. |
| e6cc970 | The audit's multicast terminals and weak signal | Back, and `test_audit.py` finishes in 200 s. The weak signal is in `storm`, which was not run. |

## Put back, and failing

| Eased by | Check | What it showed |
|---|---|---|
| 2c547a3 | The simulation took the servers' word for given-up reports. It now follows the log and the pages itself. | [An early acknowledgement](bugs/057-acknowledged-before-pages-aired.md), since mended. `LongBlackout` has a cycle that tells the planned one from the real one. |
| older | Silence was 1 s from any block. It is 600 ms from news of a version. | A repeat of a report's first section ended a silence, in seed 4000030. It has since been mended. |
| 6247143 | Every second beacon is late | [A late beacon's cycle](bugs/065-late-beacon.md), since mended |
| 1fdc076 | 100 hot keys within 6 s | Expected failure: `AHundredAirWithinSixSecondsOfANewFeedsStart` |
| 8f11054 | A snapshot through a burst of 180 keys a version | Expected failure: `WaitForTheOldValuesOfALongerBurstThatPassesTheirShare`. The test of an early abort went with its option. |
| 2c547a3 | Every report airs within 10 s, an empty one too | Expected failure: `NewReportsAirWithinTenSecondsOfAStormAtTheMonitors`. The seeds still judge only versions that change something. |

## The product changed on purpose, or the check was wrong

| Eased by | Check | Verdict |
|---|---|---|
| 70814ef | A receiver holds 0 bytes of its own | It holds one note of 40 bytes. The bound was 200 at the end, and is 40 after every version. |
| 0b054c6 | The monitor passes on 200 frames after 200 packets | Rows now wait for their checks, which come with the 229th. It is 230 after 230, where it was 200 after 300. |
| 67d6965 | Repair fits beside the reports at every load | It fails for 3 of 36 loads, since repair keeps its share of a full link. Those now demand exactly that share. |
| 77dfb4b | A version is looked for after 2 ms, and then at double the delay | It fails. The bound is exactly the new rule: 3 ms, and then triple. |
| ec969bc | A tiny cache is held to the last cycle on air | The original passed 700 seeds, but it is wrong: a cache that is excused a block cannot know that block's beacon. Left. |
| ec969bc | The meter's `>`, and the first turn of a group that airs by record | The original passed 700 seeds, but it leaves out a wait that is real. Left. |
| 255715b | A report before the first beacon counts as heard | By reading: wrong, since a terminal has no schema then. Left, with its test. |
| ceb8a00 | A later report of the same block proves a gap | By reading: wrong, since they arrive as one. `AllowsARowToWaitForItsSumOnlyWithinItsOwnBlock` bounds the excuse. |
| d7a934e | `--late-share 0` in `test_plan.py` | By reading: only a late terminal has a read from power-on, which the test compares. The bound of a quarter stands. |
| 7e93008 | Two forged rows for each of the bulk channel's | It never had more. With 50, as for the others, 700 seeds showed nothing new. Left. |

## Not put back

| Eased by | Check | Why |
|---|---|---|
| 09da72e, 5478306 | Seeds whose snapshots outgrow `history_share` are exempt from the 1% | The fault is open. 9 of 500 fresh seeds used the exemption, so the original fails. The burst of 180 keys holds it as a test. |
| aca94ff | The audit's `burst` needs 80% of what was due | Its clients cannot send that much. Not tried. |

## Checkers

- **Memory.** The seeds still read a terminal's own count. `TerminalHeap` holds an idle terminal's heap to its limit and 64 KB, by
  the allocator's count. It was 28 to 36 KB over, in caches of 0.256 to 4 MB. In 3 of 1,000 terminals a cache of 256,000 bytes or more
  passed its limit, within the allowance.
- **`kestrel-lab cycles` and the bench** now read from the reports which pages open and close, with the product's decoder.
- **The audit's `access`** raised a false alarm after a restart of every server. The deadline then runs from the last version before.
  One run since kept "Silent publishers" in 454 cases. "Copies are whole" missed its forgery in that run.

## Seeds that failed

Each kind is a story in `lab/simulate/known_faults_test.cpp`, as a strict expected failure until it is mended. Only the first was traced
to its seed's own cause. The others show the same symptom.

| Seeds | Story |
|---|---|
| 913478 | `AFullCacheTakesABlockWhosePacketsCameTogether`. A duplicate packet does not mark its block as the latest, so a full cache closes that one and keeps a stray. |
| 914414, 917233 | `TheAnnouncedCycleOfAFewSlowPagesIsAtMostAQuarterTooLongAfterAnOverload`: 40.5 s against a real 10.9 s |
| 913164 | `ASnapshotThatIsTriedAgainWithTheSameStepsFinishesInTheLeastCache` |
| 50747, 51466, 52731, 58601, 3100954 | `TheLeastCacheKeepsItsLimitUnderLargeReports` |

In seed 4000346 a read never ends after healing. Seed 102 came to announce 1.27 times the real cycle after a handover, once the air had
changed. Neither has a story of its own.

## Tests that depended on the machine's load

| Test | Change |
|---|---|
| `test_real_disks_and_links.py`, `test_plan.py`, `test_audit.py`, `test_machines_trial.py` | Their servers sync to memory, so that no compiler's writes hold up a commit. They still need their share of the processors. |
| A slow disk's handover | The version comes from the successor's log, and not from when the test looked. |
| The trial | Time zero is chosen once the servers are ready, and the fault comes at a third of the run. |
| A checkpoint during a replay | It waits for 70 versions, and not for 7 s. |
| A publisher's write before a takeover | A turn that outlasts the deadline no longer counts, and three must. On a faster link it failed 4 runs of 4 without its defence, where it had failed 1 of 2. A form with a deadline of an hour passed without the defence, and was dropped. |

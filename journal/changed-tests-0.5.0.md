# The tests that changed for 0.5.0

A model that wrote none of the changes read what the fault tests and checkers lost from 04a0652c to 4d186878. The verdicts are model-made.
Nothing was built or run. Tests of holdings, rolls, imports and drafting were only sampled, for their expected failures.

## Changes

| Change | Verdict |
|---|---|
| `test_python_publisher` waits for three voters before its kill. | **Looser without need, and hides a fault.** Its timing changed after it failed. A pause of 3 s now costs a vote, so a later kill can stop three servers, as it did not in 0.4.0. The known issue has only a unit test. |
| `test_a_damaged_promise_does_not_hide_a_restore` starts the others first. | **Looser without need.** The damaged disk now gets no permit, so the old bug would pass. |
| The audit awaits a broadcaster before it removes a publisher. | **Looser without need,** since f7d4d647 mended the command. |
| `test_a_removed_publisher_is_cut_off...` no longer compares the whole list of the silent. | **Looser without need.** A live publisher could be named. |
| `test_when_every_send_fails...` demands no handover. | Looser with need: a stranded broadcaster awaits probes. The status must now name the cause. |
| `HandsOverOnlyToAServer...`, `RefusesAndStays...` | As strict, with `AStrandedBroadcasterGives...` for an unproven standby |
| `DoesNotFailForAQueueThatDropsSome`, `NeedsEverLongerProof...` | Looser with need. The first demanded the bug, and heavy drops must now fail. The second has seven rounds for six, as the back-off changed. |
| Two five-server tests accept automatic removal. | As strict: their writes still need both removals. But P6 now covers two empty disks only while four or five vote. |
| `test_old_disks`' branch that was left | As strict: only the recovered disk holds the write. |
| `CatchesAcknowledgementsThatGoBack` drops a read-back. | As strict. Replay follows the receipts, so that would break P1 too. |
| The bench's checker parses no unread record. | As strict for answers and read-backs, followed keys included |
| The audit's occasional publishers | As strict: they had no deadline before. |
| The audit's `--trust-file` | Looser with need: its names change daily. |
| Restores empty the other disks or reach their servers. Some now ask about two histories. | Looser with need: one disk may no longer discard a majority's history. `RestoreStories` keeps the old depths. |
| `NoAnswerLeavesDuringAGap...` | As strict: it now counts from a live terminal. |
| The chunked body resends a refused one. | Looser with need: the probe took its room. A 429 is still demanded. |
| Three tests joined the real-time ones. | Looser with need: the same bodies under less load. Each depends on a timeout of the product. |
| `test_traders_page` | Looser with need: choices replace refusals, and a row with no quantity is a listed skip. Amounts stay exact. |
| Tests of late zeros, credentials in settings, old receipts for number 1, and `before_digests` | Looser with need: those features are gone, and no release wrote that data. |
| `CloggedLinks` uses real sockets. | As strict, for the new rule |
| The simulation's runs, the audit's revocations and disks, the slow start's 60 s | Stricter |

## The 76 expected failures that went

| Expected failure | In its place |
|---|---|
| Both in `test_hung_disk` | The same bodies, as plain tests |
| `RivalSites.ALaterUpdate...`, `ANewRestoreOnANonVoter...` | Plain tests in `RestoreStories` |
| Both `RestoredServers.AcceptWhatAllAreGiven...`, `test_one_servers_old_list...` | Settings decide nothing now, as plain tests show. |
| `PublisherWatch.ARefusalAtOneServer...` | `Silent.*` and `test_refused_writes_that_take_the_servers_in_turn...` |
| `test_a_batch_applies_once_though_its_publisher_is_renamed...` | `test_a_run_outlasts_a_new_name...` |
| `test_a_later_run_with_the_same_name...`, three `LateZero.*` | Runs replace names, with plain tests in `test_runs`. |
| The held-up and the resent plain write | Plain tests for batches. A stated limit for plain writes. |
| `Lineage.OfARestoredSiteDiffers...` | A plain test of names. A stated limit for 0.3.0's terminals. |
| `Lineage.OfAnOldDiskIsAbove...`, `test_a_restore_that_terminals_ignore...`, `LateLink.GivesNoOldAnswer...` | [Stated limits](impossible-promises.md), each with a plain test of what holds |
| 26 on rolls: eight of doubts, 17 of sources, one of histories | Declared sources and marks, `Roll.*`, and the limits in the manual on loading |
| Three `Draft.*`, four `OddRow.*`, four `TwoReadings.*` | Loads no longer guess. `SourceReader.*` and `Draft.*` pin what remains, and a load is said to be as right as its source. |
| 20 `WholeFiles.*` | `NoTrickyOneIsWrongAndComplete`, for a desk with no layouts of its own. **But `FewTrickyOnesPass...` is a plain test that allows 53 wrong, complete totals** under confirmed layouts. The manual says only that a total is as right as its layout, and that no known issue gives a wrong answer. |

Three are new. Two of `DiskRule` are known issues. `AddedMark.IsReadAsSoonAsThePricesAreAfterAFade` has no row among them.

## What was done

The second, third and fourth rows of the first table were put back as they had been. The first keeps its wait, since no sound rule
was found for the fault, which now has an expected failure on real processes and a line in the changelog. The 53 totals are
stated in the manual's limits, and the mark's delay has its row. Nobody has read these changes a second time.

## A second review: channels, format 4 and the choice of uplink

A model reviewer who wrote none of the changes read the diff of every test, checker and planted bug that existed at 845ba54b, up to
bfb52000. Only `failover_test` was built and run. Figures marked "measured" come from it. Other figures are the authors', or come from reading.
No check of a value, of P2 or of P3's order became looser. Several checks of time did, and so did those of P1, P4 and P5 named below.

### Checkers

| Change | Verdict | Owed |
|---|---|---|
| The simulation's P5: an answer is no older than what every channel has had, or than what its own had 5 s before. | As strict for one channel. **Looser than needed for several.** One silent channel freezes the first bound, and the 5 s then hold whether or not anything queues. A pin's start has only the frozen bound. Announced gaps, the 601 ms of silence and reloads are still judged on each channel. | Leave channels in a gap out of the first bound. Add an `Audit` test that trips the rule of 5 s, since none does. |
| The bench's P5 is judged by channel. | As strict for one channel. Looser for several: it seeks no unnoticed gap while only prices have resumed, or before a channel's first answer. A read that follows links is judged only on its first keys' channels. | Judge the channels of the keys that an answer really has, and the first section while only prices have resumed. |
| The simulation's P4 takes the longest cycle of any channel. | **Looser without need.** An answer from a quick channel may be as old as a slow one allows, and in the final check even one that the terminal does not hear. The product, and the bench for plain reads, go by the channels that were read. | Use `read_by` in `check_age` and `check_ages`. |
| P1 counts a report as aired if a receiver that starts with each sender has it. The simulation also asks one that waits for replays. | **Looser.** The patient receiver is fair. The fresh one is not the terminal that P1 names, so a report that running terminals cannot use after a takeover would pass. | Count the reports that only the fresh one gets, and show that running terminals answer within 10 s in those runs. |
| The bench and the crowd take every manifest as mended. | Looser. The bench accepts a revalidation that a terminal could not have verified, and the crowd's waits are hopeful in heavy loss. | Model the manifests' sums. |
| An acknowledgement awaits only its batch's channels. Symbols count as a reload. Rows that are cut differently are compared by checksum. Probes are no second sender. | Looser with need: each follows its design. | |
| Two seeds in five have channels, with more air and cache, and one in five has the live code. | Wider, but old seeds no longer replay their old runs, and fewer seeds have the tightest links. | |

### Tests

| Change | Verdict | Owed |
|---|---|---|
| `LinkHealthTest.TheLastTry...` went with its rule. | **P1 lost a test.** In its scene the verdict now comes at 8.8 s (measured), and the report needs 1.3 s of air, so no successor is in time. Probes should move the air sooner, but only if the monitors lose a tenth. | Its bound of 10 s is back, as `ALargeReportThatReplaysDoNotBring...`. Still owed is a simulation of a large report on a slow, lossy uplink, with and without probes. |
| The rest of `link_health_test` | As strict: the same bounds under new names, and a small report is given up sooner. | |
| `LossyLink.HandoversThatDoNotHelpGrowRare` moved to `Uplinks`. | Looser. It skips the half hour that the old one checked. There are 9 handovers in 90 s and 12 in that half hour (measured), against 2 and at most 4. The scene now needs misleading probes. Shared loss moves nothing, which is stricter. | Bound the first half hour, also for uplinks that may not probe. |
| `LossThatReturnsAfterACalm...` moved there too. | **Looser.** No handover precedes the calm, so there is no back-off to forget. In the old scene the handover takes 15 s (measured), where 1 s was demanded. | End probations after a calm, or state the wait. |
| `LossyLink.BehindALongQueue...` went. | **Lost.** Its cause is gone, but no test that replaced it delays the air and drops large packets while probes pass. | That scene in `FailoverSimulation` |
| The other two of `LossyLink`, `KeepsTheAirThough...`, `...LosesTwoFifths...` | Stricter, in `FailoverSimulation` and `AMonitor` | |
| `MuteBroadcaster.LargeReports...`: a mean of eight under 3.2 s, for one under 3 s | **Looser.** Eight phases are fairer, but none is bounded, and the worst rose from 3.18 to about 3.5 s. The bug gave 3.7 s at one phase, and nobody has seen the new test catch it. | Plant that bug, and bound each phase. |
| `Snapshots.SeeNoLaterListing...FromLaterPages` has no loss, for 1%. | **Looser without need.** The checks of values and routes stay. But the workload changed because a lost frame now delays a cold snapshot, and a longer wait would have kept the loss. | Run it at 1% too, and see its planted bug caught again. |
| `LatePages.ServeAScan...` asks for keys alone, through three gaps. | **Narrower.** The old bound held at 2 of 6 phases, so it was wrong. But the test no longer checks any value of a scan from late pages after a gap. | A second watch of whole records, allowed one more airing |
| `Crowd.Agrees...ShortAndLongFades`: 700 ms for 400 | Accepted: the test was wrong. Long fades open their gaps after 600 ms, so 30 at once needed slow repair. All its fades now pass 600 ms, and its sibling, with 300 ms, demands only rough agreement. | A further group with a fade of 400 ms at another time |
| `OneDestination.FailsWithoutABreak...`: recovery 6.5 s after the last error, for 4 s | As strict on failing, and looser with need on recovery: a destination that never answers now rests for 2.5 s. | Tell users, as below. |
| `Lineage.*` commit every 2 ms, for 25. | As strict on order, where the fastest feed is the worst case. `...HasHalfAMillionNumbers...` now tests the best case: an idle feed has 40,000. Names still keep P2. | Test the idle figure too. |
| `blocks_test` became `seals_test` and `block_maker_test`. | As strict on signatures, keys, damage and memory, and stricter on several forgeries. Mending may need one more packet, and the certificate's seal comes first, both with need. **Looser without need:** 100 and 300 trials for 300 and 1,000, and four blocks are no longer shuffled together. | The old counts, and the shuffle |
| `ForgedPacketsCostFewChecks...` went. `ABlockAfterAGapIsGivenAtOnce...` now flushes first. | Looser with need. Each seal has its own signature, so nothing bounds the checks that forgeries cost. The manual promises no such bound. | |
| Losses were raised past the stronger code. | Needed, but nothing holds the gain. `HeavyLoss` and `HopelessLoss` now leave out 23 to 44%. | A plain test that a read ends at 15%, and a case at 35% |
| `HotRecords.*`: 10 and 17 s, for 6 | Looser, because the product is slower there. Prices have 4 s, but only with no loss. | |
| `LosesNoTurn...` has 0.5 s more, `TheLeastCache...` needs 190 batches for 200, `BearsSteadyLoss...` may take 1.1 MB for 1.0, and `ASignalTooWeak...` 3 s more. | **Looser, to fit the results.** Each is small. The last lets a weak signal go unnamed for 3 s at a time. | Trace the first three, and give the last an expected failure. |
| `LetOldPagesGo...` and two of `DrainPace` warm up longer. `ForgedRowsAndSums...` ends in a clear sky. `FollowedKeys`, `OldValues`, `WithNoTimeToSpare...`, `RepairsAOneSecondGap...` and the restores' tests follow their designs. | Accepted | |
| `AReadEndsThoughTheMonitorsAreDeaf` became plain. | Stricter, but its author did not trace why it passes, and the known issue still names deaf monitors. | Try other phases. |

Of 379 planted bugs, 71 were pointed at new code. Four went: two with their mechanisms, and two have successors. The five
changed ones whose tests are in `failover_test` were planted, and each was caught. The others were only read.

### Where the manual promised less than 0.4.0, and the changelog was silent

| Page | What is less |
|---|---|
| promises.md, terminals.md | A channel that is ahead "has missed a version once they reach it", and answers wait up to 5 s for the slowest channel. "On air" still says that a terminal which loses nothing can answer with an acknowledged update. "A cycle" does not say whose. |
| install.md | After a router's refusal or a failed ARP, a destination that never answers gets no air for 2.5 s, and counts as failing for 6 s. The page does not say so either. |
| apis.md | A program now attaches by default. Its `transact` is then ordered only against its own overlapping calls. Its snapshots abort when the daemon restarts, another program's read can spoil a pin of a past time, and it has quotas. |
| concepts.md, known-issues.md | A snapshot aborts once the reports since its version outgrow the cache. The changelog says only that they displace pages. |
| concepts.md | Whole hot records air every 3.5 to 13 s, for 3.5. The changelog says "less often". The schedule is no longer said to be independent of the terminals' caches. |
| publishing.md | The broadcaster remembers "the last 500,000 writes", for 400,000 different ones. That is a shorter time where keys repeat. |
| architecture.md | A large missed report no longer causes a handover in time for a successor. |

56848fd8 then stated most of these. The changelog still lacks the 5 s that "on air" now allows among channels, the large missed report,
the 2.5 s without air, an attached program's quotas, and the schedule's dependence on the cache. The promises still do not say whose cycle P4 means.

### What landed during the review, up to e327ea5b

These were only read.

| Change | Verdict |
|---|---|
| The audit awaits a desk's process group, and its sleeper always writes. | As strict, or stricter |
| The audit waits up to 10 s for a listing before it pages through it. | Accepted: it demanded more than P1 does. The pages must still be exact. |
| `PinnedSnapshot.AllowsForACycle...` goes on until the abort. | Stricter on the greatest age, with the same bounds. It now allows a pause before that. |
| `LongBlackout.NewReportsAir...` takes its report 1 s later. | Accepted: it is an expected failure, and the first few reports no longer show the fault. |
| The crowd's model tells a seal's copies apart, and uses short sums. | As strict: the model changed, and no bound did. |
| `TheLeastCache...` needs 200 batches again. The deaf monitors' test has its cause, and has left the known issue. | Two of the debts above are paid. |

## The second review's debts

A model that wrote none of the reviewed changes paid these. Nobody has reviewed its own changes.

### Checkers

| Debt | What was done |
|---|---|
| The simulation's P5 | A channel that is silent or has a gap is left out of the first bound. Both bounds now hold a pin's start too. `ChannelsAudit` trips each. |
| The simulation's P4 | A plain answer goes by the channels that it reads, in both checks. A snapshot goes by those that its terminal hears, as in the product: otherwise a small channel would end a snapshot that needs a large one. The promises now say so. |
| P1's fresh receiver | It is deleted, so no report counts that running terminals cannot use. None of 149 scripted tests and 135 seeds needed it. |
| The bench's P5 | It judges the first section while only prices have resumed. It also judges a channel before its first answer, once the terminal has had its beacon and a report, unless the kernel dropped packets. A read that follows links needed nothing: the bench always makes it a snapshot, which P5 exempts. |
| Manifests | The bench and the crowd lose one unless there were as many sums as unknowns. The model counts, and ignores the time that mending takes. |

The stricter checks found no fault in those runs.

### Tests

| Debt | What was done |
|---|---|
| A large report on a slow, lossy uplink | **The scene broke P1**, and [two faults were mended](bugs/last-try-of-a-large-report.md#with-probes). |
| Handovers that do not help | The first 15 s, the next 75 s and the half hour after are bounded at 3, 6 and 12, with and without probes. That is today's behaviour, and still more than 0.4.0's 2 and 4. |
| Loss after a calm | Probations now end after a calm minute, and the test has a back-off to forget again. |
| A long queue that lets probes through | It is in `FailoverSimulation`. The air moves within 3 s, with and without probes. |
| `MuteBroadcaster.LargeReports...` | Probes had cut its handovers to 0.9 to 1.5 s, so it no longer reached its rule. It now runs without them, in 2.6 to 3.85 s, and each phase has 4 s. The planted bug gives up to 4.7 s, and a mean of 3.4. |
| Later pages at 1% loss | A second test, with 15 s for each read. Both catch the planted bug. |
| `LatePages`, the crowd's fade of 400 ms, an idle feed's lineages, a read at 15% loss | Added as asked, and all pass. |
| The seals' counts and shuffle | They are back. A block that lacks a packet can be lost if it is also shuffled among three others, which neither the old test nor the new one demands. |
| A case at 35% loss | **The read had not ended after ten cycles, and its signal was called weak only 55% of the time.** That is a known issue, and now has this expected failure too. |
| `ASignalTooWeak...` | The 3 s have an expected failure and a known issue. |
| `LosesNoTurn...` | Traced. A takeover costs a waiting read 0.7 s, with or without loss, in each of 12 tries. No turn is lost. The test takes 2.88 s, where its old bound was 2.80. |
| `BearsSteadyLoss...` | Only read. 3c458213 about doubled the pages' sums, and lets four losses wait for short sums where it had let three. |
| One connection starves on a full link. | Traced, and not mended. Fair order takes the lighter batch first, and a batch is refused after 1 s and loses its place. Beside five connections with batches of 8 KB on 400 kbit/s, one of 10 KB took 9.8 s, and one of 25 KB never passed. It has an expected failure. |

### From e327ea5b to 726ce950

| Change | Verdict |
|---|---|
| The two rigs share one loop. | As strict: the same steps and checks |
| `LiveCodeChoice` asks for the choice by data. | As strict, and needed while the default was off |
| `test_a_broadcaster_cut_from_the_log_alone...` waits for 50 further packets. | Accepted: the test was wrong, since its last 50 could come from before the takeover. |
| `LiveCodeScan`, `Plans.AskATerminalOnly...` | New. The one expected failure has its known issue. |

## A third review: from 726ce950 to 1507e06d

A model that wrote none of these changes read the diff of each test, checker and planted bug that lost or changed a line. Only the rows that
say "measured" were run. No test file went, and no promise was found broken. Nobody has reviewed this reviewer's own changes.

| Change | Verdict |
|---|---|
| The simulation's P1, P4 and P5, and the bench's P5 | Stricter. The rule of 5 s moved, and still holds every channel that may answer. |
| Manifests in the bench and the crowd | Stricter, **but not on an encrypted feed**: the tap logged them deciphered, so no drop matched. It now logs them as aired. That has no test. |
| `BroadcasterWithASlowDisk`, `OverlappingFaults` | As strict: the same seeds and bounds, in more shards |
| `Seals`, `Uplinks`, `MuteBroadcaster`, `LatePages`, `Crowd`, `Lineage`, `Weather` | As strict or stricter. The writer's least packet is smaller by the cipher's bytes, and the settings still demand 576. |
| `ALargeReportThatReplaysDoNotBring...` | Stricter in time, at seven sizes. It accepts any verdict past a replay, as the last try needs. |
| `TransmitterTest` | Follows the design. Two tests went with the special case for large reports, and their successors hold for any report. |
| `LiveCodeScan.OfAThirdOfTheCacheEnds` went. | Stricter: the scan of a whole cache is now a plain test. |
| `MemoryShares`, `FeedHealth`, `BoardTest`, the cluster's fixtures, `test_sites`, `test_takeover`, the rows fuzzer | As strict. They follow a constant, a message or an interface. |
| `close_under_a_call` no longer demands an emptied answer. | With need: a call that throws now gives no access to one. |
| The channels' rig skips `not_entitled`. `test_ten_programs...` allows one claim file. | With need. The first applies only under a cipher, and the second still forbids a cache or a floor. |
| 39 of the forty clients ask only for changes. | **A lighter workload.** Each line's checks stay, over 15 batches for 7. Nothing now tests forty streams of five lines a second. |
| `voters.pml` | As strict: without `CHANGES` its new terms reduce to the old ones for three and five servers. |
| Undefined behaviour traps. | As strict, with a poorer message |
| Planted bugs that were pointed at new code or tests | The same faults. None went. |
| The 4 s window of page sums ends at 1.5 caches, after two `Bulk` tests broke at 1.6. | **The limit was fitted to the tests,** whose market is 1.56 caches, so they no longer saw the cost. Measured at 1.125 caches with four seeds: a receiver short of time loses 4 to 8 frames, and a fade of 0.8 s loses 476 to 731. The long window loses none. A slower line and fades of 400 ms lose none with either. The window stays, since reads at 10% loss need it. Both costs now have expected failures and a known issue. Nobody has tried a start in 10% loss just above 1.5. |
| `site_faults.py` strikes no disk in a story with a move. | With need for three servers, and for an old disk: the moved server's is empty, so a second is outside P6. **Wider than needed for five,** where P6 covers two empty disks while four vote. It was not put back, since the story's other faults can leave fewer voters. Owed: that scene alone, and a check that no write is lost where `recover` is asked for. |

### A snapshot that takes its version early

| Promise | Verdict |
|---|---|
| P3 | Kept. The version is the terminal's newest at a moment after the snapshot began, and passes the same gate as an answer, so it is not below the floor. Its answers raise the floor. An attached `transact` that is overtaken meanwhile runs again, with its records in hand. |
| P4 | Kept. Age counts from the early version, and is checked before each answer. The wait uses up some of the snapshot's life. |
| The manual on `with_snapshot` and `pin()` | **It contradicted itself.** The table said "that of its first answer", as did the header and Python, and the paragraph below said otherwise. They now agree. |
| A first read did not abort for old values. | **Lost,** also for `pin()` and HTTP, which do not try again. It is [put back](near-the-cache.md#what-failed-and-what-is-left). |

`Links` now tests the order and the age. The simulation's feeds have no links, so it never takes this path, and its checker still demands the newest version of a first answer.

## The plan against the bench

`test_the_plan_is_within_a_quarter_of_the_bench` failed once in a whole run: its only late terminal waited 18.8 s from power-on, where the plan says 11.6. The run's records were not kept, so the cause is not known.
Forty late terminals on the same market all waited at most 11.1 s (11.5 at 726ce950), and ten benches on starved cores waited 16 to 20 s. The test held a typical wait against a median of one.
It now takes five, with the same tolerance. The sanitized run failed alike, at 18.5 s, while those ten benches shared its cores.

`test_a_restore_that_was_given_up_discards_no_later_writes` took an epoch above 1 for a sign that two servers had gone on, and failed when a takeover had come before the kill. It now also awaits a broadcaster.

A model reviewer who wrote neither change read both. The second is as strict. The first is as strict on typical waits and **weaker on outliers**, so the slowest of the five is now bounded too, by one more cycle.
The test of a path that passes only small packets now writes for 30 s, where it wrote 60 times, which is fewer tries.

## Heavy loss, and the audit's eased checks

A model tester who wrote none of these changes read them. It ran the first, and judged the audit's from their code alone.

| Change | Verdict |
|---|---|
| `HeavyLoss` went from 18, 20 and 22% to 27 and 28%. | **It hid a fault.** At 20 and 22%, two of three reads from power-on still take over 20 s. Their forecasts were then 81 to 94 s, and they ended in 3 to 21 s. At 30% the median wait is 3.2 times its forecast, and one forecast is zero. `MisjudgedLoss` now has a strict expected failure for each of the three, and the cause has not been traced. At 18% a plain test holds all three reads to 20 s. |
| On a sold feed, "P1 on air" also counts reads of a batch's own channels. | As strict as P1, and unchanged on other feeds. Every channel that the batch writes must show it within 10 s. It no longer notices a watch that alone falls behind on a sold feed, and it relies on other checks for that. |
| "Unfinished loads" allows a warning for withheld keys. | As strict as the manual, since those keys were asked for and lie in the load's range. A warning is still demanded wherever it was. |
| "P1 saved" skips the last read's version in a branch with no batch. | As strict: it crashed there, and the read's values are still judged. |
| Withheld keys are not held against the model. | As strict: "Paying seats read" judges each of them in every scenario. |

The five planted bugs of `air.toml` were run for the first time, and each was caught.

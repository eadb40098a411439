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

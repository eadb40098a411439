# The tests that 0.8.0 has changed

Each part's developer listed the existing tests and checkers that it changed or deleted. Model testers who wrote none of them read those changes, and so did one further model reader.

## What the readers found

The further reader found seven checks that were looser or lost. Six were in delivery, and that part's list below says which are back. These stand:

- A relay's answer from before its restart is not ignored, since that rule could silence a relay for good.
- `TapeBeyondTheCache`, which is new in this release, was eased when a stalled follower was added to it. Its cache went from 700,000 to 1,000,000 bytes, and its steps from 14 to 8. The lone follower's old figures are back, as a case of their own.
- Relays and tapes are not in `lab/simulate`. Seeded unit tests stand in for both, and the terminal in the relays' one cannot see a late report or a lost page.

Another model reader checked the changes that came after that reading, which are the last ones in disks, in delivery and in two files of planted bugs.
One was looser: `test_a_version_that_has_aired_outlasts_a_copy_from_just_before_it` no longer demanded that a stalled majority acknowledges nothing. It does again.

## Files, releases and the rig

- `Inboxes.KeepsAWaitingRelease…` now wants a name's old file to go when room is short, and a failed package is tried again only once it is built again. Both behaviours changed on purpose.
- The test of a trial that starts many times went with the launcher's copy. `StateCopies.ReviveNothingThatIsDeletedAfterTheFailedTrial` has the hazard that took its place.
- The audit wrote its tags as times in 1970, which a feed now refuses. They count from 2001, and each still names its try and its key.
- Three tests that depend on timing have the mark `real_time`.

## Disks and restores

- `test_a_version_that_has_aired_outlasts_a_copy_from_just_before_it` is plain. It puts back only the members' folders, since a copy of the whole folder would now be caught by its mark and prove nothing. With the stall the write must not air or must be kept, and a second case without the stall demands that it airs and is kept.
- lab/supervise's judge allows no loss of an aired version, and none beside a disk that its memory disproves. It still allows a proved copy to hide a commit that never aired, on the old conditions. The stories draw more random numbers (airing, runs without a memory), so each seed tells another story. Their counts are unchanged.
- voters.pml: server 0 must remember a write unless the others are a quorum of the voters (it was a majority of the list), which allows more copies.
- The three `MemoryFile` tests moved to memory_file_test.cpp as `MemoryFileTest`. A voided memory is now doubted and not empty. Their planted bugs point at the new code.
- `Supervisor.RemembersEachVersion…` reads the file's bytes, and also demands that another server was told of each version.
- `test_a_survivor_that_restarts_waits_for_the_operator` demanded the wrong verdict of a second `survive`, and now forbids it.
- `test_replace_fails_if_too_few_would_be_left_to_take_the_server_off` restored with four of five off, which is now refused. It starts two of them first, and still demands "two histories".
- Stricter: `test_a_feed_takes_no_write_once_a_server_that_its_restore_overlooked_answers` reads back what was acknowledged before the veto, and `RandomCrashes` obeys the advice to replace only where the judge allows that stop.
- A lone server now stops at a disk that its memory disproves. So these reboot it before they put its disk back, and assert what they did: `test_terminals_never_mix_the_histories_of_a_lone_server_and_its_old_disk`, two tests of a first bundle in test_new_histories.py,
  `test_nothing_is_acknowledged_while_a_witness_ignores_the_air`, the test of an earlier lineage in test_clocks.py, and the audit's scenarios `lone` and `old-disks`. lab/supervise's judge excuses a lone server's loss only if no memory shows it, and allows the stop only if one does.

## Delivery

- `unrepeated_air_test.cpp` went with its code. `owed_air_test.cpp` has its filters, keys and losses, and now credits no sum at all. Its cases on the memory of fades and on sizes have no counterpart, since a lost packet is owed whatever its size. `tools/relay/delivery_test.cpp` checks the promise itself under seeded faults.
- `deliveries_test.cpp`: the cases that counted on repair now demand a replay or the pages. `NorOneThatTheEarlierLineagesRepairWouldHaveMended` went, since such an outage is now replayed.
- `relay_answers_test.cpp`: a restart is now a new start and not a lower count. The case on remembered channels became `IsExcusedFromAChannelOnlyByAPresentAnswerOrTheSettings`, which is stricter.
- `test_a_relay_does_not_vouch_for_the_start_of_a_loss` again allows no acknowledgement. `write_much` now writes over six rows' worth, since a smaller report can truly pass a filter inside seals.
- `test_a_relay_vouches_only_for_its_own_channels` and `test_a_dead_relay_stops_only_its_own_channel_after_a_restart` declare the relay's channels in `relays`.
- `test_a_start_of_all_waits_for_the_pages_only_after_an_outage` has an outage of 200 versions in place of 60, which a replay now covers. `test_a_relay_that_returns_after_repairs_window_waits_for_the_pages` became `..._too_late_for_a_replay_...`, with the default window.
- 14 planted bugs of P1.toml went with their code, and `delivery.toml` has 23. The one on a relay's other channels has no heir, though its test has.
- After a second reading: the cases of one carrier's keys, repeated fades, the mean wait in 5% of loss, 50 undelivered versions across a start of all (unit only) and a successor far behind are back. The old body of the start-of-a-loss test stays as `test_a_report_that_may_pass_a_filter_in_seals_is_held_back_or_read`. The larger `write_much` also serves the witness's test of groups and the filter of rows and sums.
- `RelayAnswer.IsNewsOnlyIfItIsLaterThanTheLast` does not demand that an answer from before a restart is ignored, since that rule could silence a relay for good.
- The terminal in `delivery_test.cpp` waits at any hole and is given the pages, so that test cannot see a report that comes too late, or lost pages. Relays are not in `lab/simulate`.

## Searches and tapes

- `test_tapes.py`: `test_entries_that_expire_in_a_fade_give_one_exact_notice` compares the id at the start of the position, and `test_the_libraries_the_command_and_http_follow_a_tape` expects the exact longer positions. `test_a_restore_withdraws_entries_and_gives_no_id_twice` now demands the same notice before the next append, which is stricter.
- `SearchFarBeyondTheCache.EndsThoughAFieldThatIsNotCachedKeepsChanging` moved into a fixture, with the same data and checks.
- `Search.DecodesNoPagesInItsCallersTime` also checks the reason of its wait.
- Six planted bugs in `tapes.toml` and one in `searches.toml` point at the code that now does their job.

## Loads

- `LiveValues.AStreamHoldsOnlyItsOwnKeys`: a price whose stream has lost the key was replaced. Now the test wants a refusal, and then the same values as before under `--overrule stale`.
- `LiveStates.APricesTimeStaysWithItAndAHaltIsAskedAbout`: its second file has the first's price, since a second new price after one anonymous write is now refused. The checks are the same.
- `test_a_file_leaves_a_streams_prices_while_its_terms_say_that_it_is_one`: beside an occasional writer the unchanged file now leaves the price, so the test wants that, and wants the refusal for a file with a new price.
- `test_a_file_leaves_the_prices_that_an_heir_has_yet_to_write`: its file has a new price, since an unchanged one would now stay without any heir and the planted bug would pass. The checks are the same.
- The fixture of `UpgradedLiveValues` loses the record after its first load and not before, since a load now ends the doubt. Three planted bugs in P1.toml point at the moved lines.

## Totals and gains

- `Profits.ASecondSplitOfOneDayIsNoticed` and `Portfolios.AShortWithNoMarkIsNotKeptForALongOfTheSameQuantity` were expected failures, and are now plain. `Profits.ASplitThatIsNotOverIsNamed...` uses the new names.
- `Profits.AllowForShortsMultipliersCashAndRates` expects the same figures, but gives its columns the new roles and two columns of costs that agree. `OfATotalAreUnknown...` uses `Cost Basis`, so that its option still fails for the cell; its two unit costs moved to `NeedTheCostsUnit`.
- These now expect a question where they expected a complete total, as K7 and K51 demand: `Signs.NorTheFirstAfterZeros`, `Confirming.AnOrdinaryFileTakesOneStepAndTomorrowsNone` (a line above the header is missing), `Portfolios.AShortWithNoMarkIsAskedAboutAfterEachTradeInIt`, `ASignThatTheFileLacks...`, `EachNameKeepsItsChoicesThroughTrades`, `test_the_python_package_values_under_a_portfolios_name`. `test_a_later_file_gets_the_choices_of_its_name_and_inherits_no_name` carries cash in place of a debt, which would now be asked about.
- `SilentLists.ManyClosedSessions...` no longer allows an empty list.
- `SchemaChange.ABatchNamesTheOffset...`, `test_bench.py`, `test_archive.py` and `test_snapshots.py` used times in 1970 as filler, and now use 0 or real ones.
- `test_every_interface_shows_the_halt_and_the_close` now also expects the halt among a sheet's cautions.
- `test_a_valuation_says_why_it_could_not_convert` now expects status 4 and a partial total (K5).
- Five planted bugs of `totals.toml` were pointed at the new code.

## Rebuilds

- test_rebuild.py, `test_a_finer_tick...`: each server now has a witness with its own token and must keep that (before, all got s1's), and the publisher has an heir.
- test_authority_table.py: a restore after a change of key gives `--confirm-numbers` on a lone server too. The assertions are the same.
- test_new_histories.py, `test_a_restore_with_an_old_root_key...`: the running feed's refusal is now the question about encryption. It is still a refusal.
- `test_a_restore_of_a_running_feed_needs_nobody_to_vouch` is now `..._asks_only_about_the_air`: the fix reverses what it asserted. It checks the refusal, and that nothing else is asked.
- `--clear-air` was added to restores in test_restores.py (the fixture), test_forgetful_restores.py, test_new_histories.py, test_open_operator_faults.py and test_upkeep_faults.py. No assertion changed.
- test_listed_words.py: the first test's set-up moved into a helper, and it looks for the words after the restore and not only before.
- test_importing.py and test_packages.py: feeds of real files of options give `--overrule multiplier`, as does the bench. No assertion changed.

## The work on speed

- `BufferedAir.ALateTerminalDropsPagesAndKeepsEveryReport` asserted the bug: that one stall of 150 ms drops the backlog on a line with one port. It is now `ATerminalThatCannotKeepUpDropsPagesAndKeepsEveryReport`, with the same assertions after a drain that crawls for 3.2 s.
- `ALateTerminalKeepsItsPagesIfTheReportsComeApart` is now `LateTerminal.KeepsItsPages`, with a longer stall and both kinds of line.
- `EditForms.TextsThatRepeatStayWholeAndSoDoTheNumbersBesideThem` pinned a form that was changed on purpose. Its heir pins the new form on the same input.
- `NoisyMarket.TwoPrefixesThatArePagedThroughTogetherWaitOnlyOnce` was an expected failure, and is now plain, with the same bound.
- The bench's tap joins rows that come late, and counts a repeated manifest as a copy.
- [Some end-to-end tests lost their races](bugs/tests-that-met-a-handover.md).
- `FailoverSimulation.MonitorsThatWaitForAProcessorCauseNoTakeover` runs its old case, and again with standbys that may not probe, since only that still catches its planted bug.
- `OneFact.AWriteByHandOutsideTheRulesOutlastsTheFileThatItMended` is an expected failure again, since its fix was taken back.

Model testers read the first five, and found them as strict or stricter. `PageBacklog.APauseWithPagesWaitingShedsNothing`, which is new, was eased within this work: it allows 2 s to catch up, where it allowed one turn.
The reason is that a long wait for the core no longer buys pages as long a turn, in which the sockets overflowed.

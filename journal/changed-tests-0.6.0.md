# The tests that changed for 0.6.0

A model that wrote none of the changes read them, so the verdicts are model-made. Nothing was built or run, and neither were the tests that it proposes.

It read the hunks that remove a line from a test, rig, checker or planted bug between 1436bd79 and b167de86. It did the same from b788752a, for checks that were added and then altered.
It did not read `Magnitudes`, most hunks that only add lines, checks that came and went between those commits, or any later change.
It did not check that the simulation's seeds tell their old stories, now that the order of some draws is spelt out.

## Looser checks

| Check | Commit | What it misses | The test that would be as strict |
|---|---|---|---|
| `test_a_server_that_only_the_leader_cannot_hear_keeps_its_vote` | ff7f3ec5 | It still waits 7 s, but one of three voters now keeps its vote for 30 s anyway. So its check of the vote needs no pardon. | Demand three voters throughout 36 s. |
| `test_the_two_that_can_write_go_on_undisturbed` | ff7f3ec5 | Its cut of 12 s no longer outlasts that patience. | Cut the link for 40 s. |
| The harness's `vouching`, and the audit's `--clear-air` | 049350e0 for the harness | It answers any demand for `--clear-air`, `--no-login` or `--confirm-numbers`, so a needless one passes. Only `test_new_histories.py` and `test_authority_table.py` call the plain command. | Restore a running clear feed and a running encrypted one with the plain command, and none of those options. |
| `SignalWatch.CallsASignalWeakOnlyIfPacketsGoOnArrivingAfterTheLastBlock` | a0ee4841, 39454d62 | Its packet came after 3 s of silence, and they now come 1.4 s apart. The watch takes each packet after 2 s of silence for a restart, so it never calls such a trickle weak. | Send a packet every 2.5 s for 10 s while blocks are lost, and demand "too weak" from the second on. |
| `WholeFiles.DownloadsWithAShippedLayoutAreCompleteWithNoStep` | 4ea0e3b7 | Three files left it, when their layouts began to demand a total or check names. That refusal is sound, but no test says that they now need a step. | Demand each one's exact first answer, and its true total after a confirmation. |
| `Draft.TakesNoRecordForARemark` | e2f57d35 | The row `EOF,,` gained a line break, and its case without one is gone. | Keep both, and demand the record or a named refusal. |
| `Seats.StayCutOffWhenTheirBarEnds` | 9b15b5d2 | Any later week passes, so needless renewals could too. | After the first round, demand exactly the next week and no renewal. |

The first three have since been given the tests that the last column proposes, and those pass. The vote is checked after 7 and 36 s, and no server's log may note a removal.
The plain restores are in `test_a_restore_of_a_running_feed_needs_nobody_to_vouch`, where the encrypted one takes its list of seats.

## Later changes to the tests of the cluster

The model that changed these wrote this table, so it needs a second reader.

| Check | How it was loosened | What it demands now |
|---|---|---|
| `test_five_start_with_two_empty_disks` | f55ea7da had an operator run `replace`. | The old demand is back as an expected failure, since [the wait prevents a loss](bugs/five-wait-beside-empty-disks.md). All five now stop together, so that the two always vote. The audit's `five` still runs `replace`. |
| `DiskRule.TwoOfFiveMayBeLostUnlessTheyWereAQuorum` | f55ea7da excused the two that it had emptied. | Five of its six old cases are the expected failure `DiskRule.FiveGoOnUnaskedWithTwoEmptyDisksThatWereNoQuorum`. The sixth passes in `DiskRule.ThreeOfFiveWaitIfAnOldCopyAmongThemCouldHideAWrite`. |
| One current disk beside two old ones | f55ea7da made it recover, and dropped the check of receipts. | A recovery ends every run, so a batch that is sent again must get `NORUN` from each server. `test_a_current_disk_beside_old_ones_keeps_every_write_and_receipt` has the old check. It passes with one old disk, and is an expected failure with two. |
| `test_old_logs_do_not_go_on_once_a_later_lineage_has_been_heard` | It was not, but it brought one current disk back beside two old ones. Since f55ea7da it passed only if those two had yet to note a later version, and it failed under the sanitizers. | They now always note one. It passes with two disks brought back, and the old demand is an expected failure. |
| `test_a_rebuild_with_the_first_servers_lets_no_removed_one_back_in` | e4382120 matched only "no longer". | It matches the refusal by serial. `test_a_new_certificate_for_a_removed_servers_host_takes_no_backup` matches the one by host. |
| `test_a_removed_server_is_told_apart_from_another_on_its_host` | Since 7cedf978, `create` writes the file that it waits for. | A second case deletes that file first, so the server must note its own certificate. Both match the refusal by serial. |

## Other changes

The rest are as strict or stricter, or rightly changed because the product refuses more. These needed a closer look.

| Change | Verdict |
|---|---|
| The long fade no longer demands that no hole be given up. | It is rightly changed. That was an expected failure, and the new test demands that an acknowledged write be shown, at two depths. |
| `monitor_cipher_test.cpp` asks by revision. | It is as strict, since its times and counts are the same. |
| Tests left `roll_test.cpp`, and `site_watch_test.cpp` is gone. | `FirstFile`, `HoldersTest` and `SavingRule` take their place. A retirement marks a key of doubtful owner and keeps it, where an expected failure wanted no mark. |
| `choices_test.cpp` expects more totals to be unconfirmed, and `test_new_histories.py` gives more options. | They are rightly changed, and both assert the new refusals. |
| `test_real_holdings_files` takes the feed's names from the file. | It is rightly changed, since its made-up names would now raise doubts. It shows nothing about another vendor's spellings. |

## The manual

| Change | Do users lose anything? |
|---|---|
| A terminal that was off during a renewal has no quick start (9b15b5d2). | **Yes.** Any seat's loss of a channel renews the secrets. So a paying terminal that was off overnight can wait 4 to 12 minutes among 300,000 seats, where 0.5.0 promised 3 s. It gives no wrong answer. In return, two seats can collude for minutes or hours instead of two weeks. |
| A stuck program can hold the others up for one second (789596b8). | **Yes, a little.** In 0.5.0 a transaction held back only its own program. The sentence also understates the cost, since slow transactions can hold the others for up to half of the time. In return, answers stay in order across programs. |

The changelog and the known issues state both costs. `Seats.OfAWholeVendorKeepEveryDeadline` still shows a start in 3 s a week after cut-offs, but its skipped week gives the renewal no air.
So that case needs an expected failure, in which the renewal ends while the terminal is off.

# The tests that changed for 0.6.0

Models that wrote none of the changes read them, so the verdicts are model-made. They built and ran nothing, not even the tests that they propose.

One reading took the hunks that remove or alter a line of a test, rig, checker or planted bug from 1436bd79 to b167de86, and from b788752a to b167de86.
A second took those from b167de86 to 489848c7, the checks that were added and then altered in between, and the lines that were added inside older tests and rigs.

## Looser checks that still stand

| Check | What it misses | The test that would be as strict |
|---|---|---|
| `test_a_current_disk_beside_old_ones_keeps_every_write_and_receipt`, with two copies | The two now always note a later version, so the feed waits and the expected failure ends before its checks. Copies that were never noted can still start unasked beside the current disk, and no longer have a test of writes and receipts. | Leave out those restarts. Recover if the feed waits, and otherwise run `writer.check` on each server. |
| `test_old_logs_do_not_go_on_once_a_later_lineage_has_been_heard` | It has the same new restarts, and puts checkpoints back with the logs. So old logs no longer meet the servers' own later checkpoints here. | Add a case that puts back only `log`. Accept either reason to wait, and demand the write once two disks are back. |
| `publisher_rig.admits` | It asks again for up to 120 s while a server "cannot vouch", so a healthy server may put its verdict off needlessly. It hides no wrong admission. | Ask again only where a test has just stopped, paused or restarted a server. |
| `TlsOverDatedSocket.*` | They use real sessions, which is stricter. But the test that they replace also split the alert after its first byte, and demanded `closed()` after each byte that was read. | Send the alert's first byte alone, and demand an open connection. Send the rest, and demand a closed one after each `read_byte()`. |
| The harness's `vouching`, and the audit's `--clear-air` | They answer any demand to vouch. `test_a_restore_of_a_running_feed_needs_nobody_to_vouch` now catches a needless one, but only in that restore. | Use the plain command wherever a test's servers still know the feed's past. |

## Looser checks that were mended

| Check | What is demanded now |
|---|---|
| `test_a_server_that_only_the_leader_cannot_hear_keeps_its_vote` | Three voters after 7 and 36 s, and no removal in any log |
| `test_the_two_that_can_write_go_on_undisturbed` | A cut of 40 s |
| `SignalWatch.CallsASignalWeakOnlyIfPacketsGoOnArrivingAfterTheLastBlock` | Another test demands "too weak" for packets that are 2.5 s apart. |
| `WholeFiles.DownloadsWithAShippedLayoutAreCompleteWithNoStep` | Another test demands the first answer and the true total of the three files that left it. |
| `Draft.TakesNoRecordForARemark` | `EOF,,` with a line break is a record, and without one a named refusal. |
| `Seats.StayCutOffWhenTheirBarEnds` | After the first round, exactly the next week and no renewal |
| `Seats.OfALargeListAreRenewedWithNoGapUnderLoss` | Its check of secrecy was an expected failure for a while, and is as it was. |
| The refusals of a removed server's bundle | One exact sentence for a serial, and another for a host |
| `test_a_removed_server_is_told_apart_from_another_on_its_host` | A second case deletes the file that `create` writes, so the server must note its own certificate. |

These three were then mended as the reader proposed, and no reader has seen the result.

| Check | What is demanded now |
|---|---|
| `test_an_upgraded_feeds_names_go_on_upwards_and_never_start_again` | `NORUN` after the restart, for a repeat whose value stands and for the next number |
| `test_two_relays_that_share_one_hosts_errors_are_both_known_to_fail` | The same refusals with both relays optional |
| `Channels.NeverMixVersionsThroughSeparateLosses` | Its share after 30 s, and over all 90 |

## Rightly changed

These accept more or other behaviour than before, because the product rightly behaves otherwise.

| Change | Verdict |
|---|---|
| The simulation's check of P5 takes a report's rows for news. | The promise has always counted "a new part" of a report. A row counts only if its digest holds, its bytes are new, its version is not yet known and it comes within 600 ms of other news. The limit of 601 ms is unchanged. But the checker was changed together with the product, and has no test of its own for this. One should show that a repeated, a forged and a late row leave `last_news()` alone. |
| The crowd's counting model does the same. | It is a model, and judges no promise. The test that compares it with full terminals is unchanged. |
| Five servers with two empty disks, and three with two old ones, need an operator. | [The wait prevents a loss.](bugs/five-wait-beside-empty-disks.md) The old demands are strict expected failures with a known issue: `test_five_start_with_two_empty_disks`, five cases of `DiskRule.FiveGoOnUnaskedWithTwoEmptyDisksThatWereNoQuorum`, and a case of each test of old disks above. The sixth case passes. The audit's `five` now runs `replace`, so it no longer audits an unasked start. |
| The dead relay in `test_failing_destinations.py` is optional. | P1 needs the new default, and `test_evidence.py` demands it. No assertion changed. A feed with a spare destination must now declare it, as the changelog says. |
| A repeat under a name of 0.4.0 gets its receipt only while its values stand. | The feed cannot tell it from a restart, whose write the old receipt would lose. A true retry can now get `NORUN`. The changelog says so, but no expected failure keeps the old demand. |
| A publisher that only loads is named silent, and so is one whose narrower rights leave a key behind. | The old tests and the simulation's model demanded no warning for frozen values. Both now demand the name. An occasional loader, and one of 0.5.0, still get none. |
| Tests that delete at once give their files a last line, and two declare `grace_days = 30`. | No assertion changed, and new tests demand the safer default. |
| `Magnitudes` no longer has the factor 0.3 among its refusals. | That refusal moved to `PricesInAnotherCurrencyAreRefused`. That a real crash is refused too is an expected failure. |
| `KnownFault.AReplayThatBeginsPastAwaitedRowsShowsThatTheyWereMissed` expects 2 for 1. | The second report has come whole, so it was sent. A new case demands 2 without it too. |
| Shorts of both signs in one file are unconfirmed, and so are more totals in `choices_test.cpp`. | The product doubts more, and the tests assert that. |
| A command behind a login that came too early ends the connection. | The test demands that, and another demands that the login may be tried again. |
| The long fade no longer demands that no hole be given up. | That was an expected failure. The new test demands that an acknowledged write be shown. |
| Tests left `roll_test.cpp`, and `site_watch_test.cpp` is gone. | `FirstFile`, `HoldersTest` and `SavingRule` take their place. |
| `test_real_holdings_files` takes the feed's names from the file. | Its made-up names would now raise doubts. It shows nothing about another vendor's spellings. |

The rest are as strict or stricter. Many expected failures became plain tests, and `expect_failure` now rejects any other failure beside its symptom.
The seats' tests lost no line of a check since b167de86. Eleven planted bugs follow code that moved, and four name another test for the same change of the code.
One, for a TLS close, was rewritten with its code.

## The manual

The brief's five promises are worded as before. These changes of the manual cost users something.

| Change | What users lose |
|---|---|
| A terminal that was off during a renewal has no quick start. | Among 300,000 seats it can wait up to twelve minutes, where 0.5.0 promised 3 s. In return, two seats can collude for up to 45 minutes instead of two weeks. `SleepingSeats.SoDoThoseOfALongOne` is the expected failure. |
| "A stuck program holds up nobody" now excepts the known issues. | Others can wait 1 s behind a transaction and 5 s behind large answers, and for up to half of the time behind slow ones. Each has an expected failure. |
| `too_old` takes the clock bound off. | The shortest life of a snapshot is 8 s by default, where 0.5.0 promised 10. P4 needs that under a slow clock. |
| A pinned valuation keeps its version's rules. | One page promised the new rules, which would give one version two totals. The cost is an abort after a change of the schema, as in 0.5.0. |
| The air may move for a large report's last try. | The changelog of 0.5.0 promised no such handover. P1 needs it. |
| A form of holdings must be multipart. | A URL-encoded one gets no total. |
| The advice to restart a server whose clock was set back is gone. | Perhaps a remedy. No test steps the kernel's clock, and [some of gRPC's timers](bugs/rpc-waits-on-the-wall-clock.md) were not changed. |

The other corrections take nothing away. They state what another page already promised, promise more, or mend steps: the order of snapshots, removed publishers, `Refused`,
the share of repair, named groups, old terminals, witnesses, the event of a new lineage, a restore from before a channel, `TRYAGAIN` for a login, and the links to the known issues.
That P1 holds for four servers rests on one trial.

Two [conditions that stay](bugs/manual-contradicts-itself.md#less-than-the-brief) fall short of the brief's words, and have no known issue or expected failure.
After `survive`, a lone survivor acknowledges writes that its own loss would take, where the brief would refuse them. And a pin, a scan or an HTTP snapshot aborts without trying again.

## What was not read

- New tests, except where they share a hunk with a changed line or replace an old check, and most of the product's changes.
- Whether each planted bug still builds and is caught, and whether each expected failure still fails.
- Whether seeds tell their old stories, now that the order of some draws is spelt out.
- `Magnitudes` before b167de86, and checks that came and went before it, other than from b788752a.
- Changes of the manual, other than the corrections above. None of its commands was run.
- Anything after 489848c7.

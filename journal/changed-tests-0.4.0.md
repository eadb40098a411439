# The tests that changed for 0.4.0

A model that wrote none of the changes read every line that the existing tests and checkers lost after e6cc970, and every
change to the manual. The verdicts are model-made, and by reading unless a run is named. This covers the commits up to 4ed120d,
and [a later reading](#the-later-reading) covers those from d6d4e7a6 to 262ab3d9. [The last reading](#the-last-reading) of those fixes goes up to 232a023a,
[a fourth](#the-fourth-reading) covers the fixes after b658a80b, [a fifth](#the-fifth-reading) those after fcab1f36, and [a sixth](#the-sixth-reading) those after 4983a83f.

    git diff e6cc970 HEAD --diff-filter=MD -- '*_test.cpp' tests lab/simulate lab/bench/check
    git diff e6cc970 HEAD -- docs README.md

## Looser, and tightened

| Check | What it had lost | Now |
|---|---|---|
| The audit's "P1 on air" | After a restart of all, it judged nothing until the steady terminal's first answer, however late, nor the last 0.25 s before the stop. | It was first given 10 s and two real cycles. It is now 0.3.0's 10 s again, since [terminals keep their caches](bugs/reload-after-a-restart-of-all.md). |
| `check_goes_on` in `test_membership.py` | "The same lineage" had become "no lower", which let a single restart or a join drop every cache. | It must stay when a quorum ran on, and rise otherwise. The four tests pass. |
| `Publishers.WriteOnlyWhatTheyOwn` | The check of who was heard had moved before the last write. | It is also made after it. |

While terminals still reloaded, in one audit of 75 s with an early restart of all, the old 10 s applied to only 356 of 1,279 batches. The terminal answered
54 s after the air was back, and the run ended before the new deadline. So a short audit says little about P1 after such a
restart. In one of 90 s on a link four times as fast, the new rule judged 305 batches that had gone unjudged, and all were in time.
A unit test holds it to both sides of its limit. Those runs also showed
[a cycle that is announced too long](bugs/announced-cycle-after-a-restart-of-all.md).

## Looser, with need

| Check | Why it stands |
|---|---|
| The audit's "Silent publishers" excuses one deadline from the start of a stop of all. | The manual already said that the time runs from the last version before. The excuse ends sooner than a lone server's. |
| The simulation's real cycle takes 0.5 s between packets for an outage, and not between whole blocks. | That lengthens the measured cycle, and so eases P4, where one block takes over 0.5 s. But the manual leaves out only outages, and a link that is sending is in none. The bound of a quarter and the script stay. The bench still goes by blocks. |
| The audit accepts a higher lineage after a start without a quorum. | That is the new design. Any other new lineage is still a breach. |
| Four files of end-to-end tests keep their feeds in memory. | They need no takeover, which a shared disk cannot promise. So the audit in the tests no longer meets a real disk's syncs. The other files still do. |
| A slow disk's handover takes its version from the successor's log. | The bound of 100 is the same, without the test's own delay. |
| The trial starts its clock once the servers are ready. | It no longer demands a start within 5 s, which was never its subject. |
| Rolls in `test_importing`, `test_key_ledger` and `test_unfinished_loads` give `--take-over`, or the feed's own columns. | The results are checked as before, and the new refusals have tests. Users must change such commands too, as the changelog says. |
| Restores and recoveries give `--publishers`. | They name the revoked publisher too wherever a disk or a backup knows better, so the check is as hard. |

## As strict, or stricter

| Checks | Change |
|---|---|
| Lineages in `test_releases`, `test_procedures`, `test_backup_and_keys`, `test_etcd_versions` and `try_upgrade` | "Unchanged" became "higher", or the servers' own. The checks of data and receipts are kept. |
| Formats in `entry_test`, `etcd_log_test`, `loads_test` and the refusal of earlier releases' calls | They follow the new formats. |
| `RetryTable.StaysWithinItsBounds...` | It follows "oldest first". The text that it dropped is checked in `WithoutItsReceiptANumberIsCalledCommittedOnlyIfItWas`. |
| The simulation's `check_shape`, and `NeverTakesAnAddedFieldFromTheSlotsNextRecord` | Fields are still compared exactly, now with those of the answer's version. The added field is asked for by name. |
| The simulation's silence, memory, given-up reports and 10 s | Stricter |
| `hostile_input_test` | The same batches, with a credential, since they would otherwise all be refused |
| `Monitor.PassesOnNoRows...`, `Repair.AClearSky...`, `RepairPlan.NeverStops...`, and [the tests that were put back](weakened-checks.md) | Stricter than in 0.3.0 |
| `test_takeover` | It could pass with nothing judged, and now needs three judged turns. |
| `test_server_restarts`, and the bench's `CountsALostReport...` | The same bounds, with a count of versions for a sleep, and valid filler |
| The `Takeovers` fixture | It hears a version at its last part, as a monitor does. |
| `OwnVersion.ASnapshotUnderASchemaThatWasNeverHeard...` | It demanded an abort, and now demands the right fields of three such snapshots. |
| `promotion_test`, `test_full_disks` and `test_python_interruptions` | Their steps moved into functions, with the same checks. |
| Expected failures that became plain tests | Their bodies are unchanged. |
| `lineage_test.cpp` | Its three tests moved to `new_lineage_test.cpp`. |
| Planted bugs | The same faults in moved code. "An old report ends a silence" has another test, since a second defence now covers the first one's input. They were not run for this reading. |

## What the manual no longer promises

| Change | Do users lose anything? | Stated in |
|---|---|---|
| A restart of all, growing to five and `replace --confirm-off` no longer keep the lineage. | Terminals of 0.3.0 reload. At first every terminal did, which [has been mended](bugs/reload-after-a-restart-of-all.md). | Promises and operations. The wait was missing, and was added. |
| A server that missed 1 s of versions refuses the writes that waited. | Yes: retries, where there was a delay | Publishing |
| A batch is limited in whole records, and in the log's time. | Yes: some batches must be split. | Publishing's limits |
| A new publisher or wider rights need a majority, and a feed that had a publisher stays closed. | A step for the operator | Publishing |
| `restore` and `recover` always need `--publishers` on a feed with credentials. | A step for the operator | Operations |
| More files and rolls are refused. | Yes: scripts may need an option. | Publishing, and the changelog's upgrade steps |
| A read may name 1,024 fields, and its answer is bounded. A slow transaction gets `contended`. Reads that are open together share that bound. | Only requests that could exhaust memory, or that spun | The APIs |
| A terminal that restarts after an ignored step of its clock may be stale until that is set. | Yes: time, in place of a hidden delay | Terminals |
| A gap is no longer any 600 ms without a new version: the parts of a large report count as news. | The words promise less, and the product is as it was. The brief speaks of missed reports, and none is missed. Answers give their true age. | Promises |
| A pin by time no longer survives every fade that repair covers. | The words promise less, and the product is as it was. Short of two real cycles this is [still a bug](bugs/108-pin-over-long-fade.md). | The APIs, and the known issues |
| Reads in progress are outside `cache_bytes`. | The APIs said so already. It is still more than the brief's 64 MB. | The APIs, and architecture |
| Old values may take a fifth of the air beyond the cache, and a lossy line is held back to the slower one. | Yes: some first reads wait longer, and some answers are older. | Performance |
| A slow link refuses a high `design_loss`. More holdings files are asked about. | Yes: such a server no longer starts, and such a file needs an option. | Installing, and terminals |
| P2 also excepts two starts at which a clock that was put back reads the same. | A little. It was so before, and unsaid, but for three or five servers "the same" is now a tenth of a second. | Promises |
| An HTTP reader under about 30 kB a second may be cut off. A stop may take 10 s to answer its batches. | No. Both were worse. | The APIs, and operations |

## The later reading

Another model, which wrote none of the changes, read the same two diffs from d6d4e7a6 to 262ab3d9. These verdicts are model-made, and
by reading alone: nothing was built or run.

### Wrongly loosened

All three have since been put back as the last column says. The first is
`ClosedConnection.AWriteThatWasHeldUpOnlyBrieflyUndoesNoLaterOne`.

| Check | What it lost | How to put it back |
|---|---|---|
| `test_a_write_that_the_network_held_up_does_not_undo_a_later_one` | It became a plain test with an easier fault: a silence of 1 s, and the close in the write's packet. The old one had no set delay, and [a delay under 100 ms is not caught](bugs/051-write-after-close.md). The new expected failure keeps its connection open, so it is another case. | The old body would now depend on load. Add a unit test, as an expected failure: another write commits within a silence of 50 ms, as `SilenceMeter` gives it, and the held-up write that then comes with its close must be refused. |
| The audit's "P1 on air", at the last restart in `roll_back_a_lone_server` | That lineage is not marked as continuing, so batches before the terminal's first answer in it are no longer judged. They had 10 s and two cycles. | Call `feed.begin_lineage(continues=True)` there, in `tests/audit/scenarios/disks.py`. |
| `Blocks.PacketsFitTheLinkAndKeepTheLabel` | It tries only a label with a name. No test of blocks now compares a label without one, as 0.3.0 sends it. | Run its body for `kLabel` and for `kNamedLabel`. |

### Looser, with need

| Check | Why it stands |
|---|---|
| "P1 on air" after a restore or an old disk starts at the terminal's first answer, and no longer has 10 s and two cycles. | That is 0.3.0's rule, and P1 is about a terminal that holds the record. The scenarios still demand an answer. |
| `KnownFault.TheLeastCacheKeepsItsLimitUnderLargeReports` has another feed. | Its old batches are now refused, so it needed smaller ones. The bound is the same, and the link is faster. Nothing called for 6 s in place of 20, and it does not assert that the smaller batches commit. |
| The weather of `BadWeather.*` begins with the read, and not 20 s before. | That lets it time the reason that the caller is given. All four still fail as expected. A fix should also be tried on the old form. |
| `Lineage.DiffersBetweenCopies...` and `OfAnAbandonedSiteStaysBelowHoweverSoon...` compare names and ranks, not numbers. | Those are what terminals now go by. Terminals of 0.3.0 keep both faults, as the manual says. |
| The simulation's `check_trimming`, `Delivery` and `AiredReports` accept what a lineage inherits. | A checkpoint counts only up to the branch, and delivery starts afresh after a restore or old disks. |
| The simulation's tap keeps its evidence for P5 if a new lineage of the same site reaches further. | A terminal may now keep its cache. The tap is more lenient than the terminal's rule, as it reads no ancestors. Values are still compared exactly. |
| A lone server may have at most two checkpoints after its restarts, not exactly two. | A start no longer writes one. Its records and receipts are still checked. |

### As strict, or stricter

| Checks | Change |
|---|---|
| "P1 on air" through a restart of all, and its unit test | Stricter: 10 s |
| Expected failures in `test_rolls`, `test_lineages`, `Doubt`, `Scanner` and `FeedClock` that became plain tests, and the warm terminal's | The same inputs and demands, or more |
| `KnownFault.ASnapshotThatIsTriedAgain...` | An end is demanded, and the limit of eight tries stays an expected failure. |
| `SkewedLines.LoseNoPacket...` | The flood follows the larger bound, and none may be lost. |
| `ARepeatTakesNoMoreMemory...` | The same assertions, by a full air. Closed publishing has a test of its own. |
| `AirRank`, `Damage`, `BatchEffort`, `InflightBatchesTest`, `HostileFeed` and the other tests of `Lineage` | New fields, arguments and helpers, with the same checks or more |
| Planted bugs | The same faults in moved code. One was replaced, as its code is gone. The abandoned load's has a new test, since a second defence covers the old one's input. |
| `TestCluster::signal_member` waits until a member has stopped. | Stricter, since the pause is then surely in force. It reaps nothing, and returns if the member has exited. |

Two testers' scripts for [large reports](bugs/102-large-report-passes-cache.md) now end at "split it". They send 3 MB and 3.4 MB to feeds that plan for caches of
0.5 MB and 1.5 MB. That refusal is a right answer: it changes nothing, says what to do, and is in the manual's limits. But the scripts then measure
nothing, so they are no passes. Only the simulation tries batches just under the limit.

### What the manual no longer promises

| Change | Do users lose anything? |
|---|---|
| Writes at the broadcaster go before later ones "to the same keys, or are refused", where they went before any. | Yes: order across keys, after a close. In return, closed connections starve nobody. Two sentences there promise too much: a killed standby's backlog and a delay under 100 ms are known issues. |
| A watch in a pipe keeps only its latest line. | Yes: a slow collector loses lines, as the changelog says. "At most one interval" is untrue of [a large valuation](bugs/large-valuation-older-than-it-says.md). |
| A batch may take a quarter of `terminal_cache_bytes`, and a smaller cache skips a report that it cannot hold. | Yes: feeds that plan for under 16 MiB must split more batches. |
| Batches may read 16 MiB a second, and the daemon sends 256 MiB of large answers at once. | Yes: waits and retries, in place of a full log or memory |
| A terminal with two lines may take 22 MB more. | Yes: it was 6 MB. |
| A `SCAN` cursor lasts 77 days, and keys may repeat after a restart. | Little, and no key is missed any more. |
| A pinned valuation may abort after changes of the schema. | Yes: a retry, in place of a wrong total |
| More loads take turns, and one that stands still for 7 s can be overtaken. More files are refused, and more totals are partial. | Yes: waits and options, in place of wrong values |
| A lone server's disk from before a restore is an abandoned site. | A step for the operator |
| The README had dropped holdings files that can be read two ways. | [Twelve kinds remain](holdings-doubts.md#what-is-still-assumed), so the line is back. |

The promises about restarts of all, equal lineages and abandoned sites became stronger.

## The last reading

A third model, which wrote none of the product's changes, read the same two diffs and the Makefile from 4ed120d to d6d4e7a6, and from
262ab3d9 to 232a023a. These verdicts are model-made, and by reading unless a run is named. The planted bugs were not run.

### Looser without need, and tightened

| Check | What it had lost | Now |
|---|---|---|
| `KnownFault.ASnapshotThatIsTriedAgain...` | It waited between tries, as `with_snapshot` does. So nothing demanded an end for a program that pins again at once. | It demands both, and passes. |
| The write that comes with its close and undoes nothing | It had moved from three servers to one, so the other write never came through another server. | It runs on both, and passed 6 of 6 runs. |

### Looser or reversed, with need

| Check | Why it stands |
|---|---|
| `TerminalClock.AWrongStepNeitherStops...` no longer demands answers with the clock an hour ahead. | A terminal cannot tell that step from a clock that is set right beside a late link, so the demand broke P4. Steps back keep the old checks. |
| `FeedClock.AStartWaitsForTheLastClock...` no longer demands that a clock which joins after 200 s is ignored. | Another test demanded the opposite of the same readings. Stopping is the safe one. The cases that can be told apart have a new test. |
| `ThreeServers.TheOperatorCanPutACredentialBackOnce` puts it back on two servers. | One server's word was the bug. It still checks that the next revocation holds. |
| `ClosedConnection.AWriteThatCanUndoNothingLaterCommits` lost a numbered batch and a short silence, and its end-to-end form tries again after a refusal for a stall. | Both batches could undo a later write, and other tests now demand their refusal. A refusal for a conflict still fails the test. The open connection has its own test. |
| `RepairPlan.DoesNotGiveWayToTheWaitsOfAGust` implies a ratio of 1.34, where it demanded 1.5. | Repair's least speed rose from 0.12 to 0.2, which raises the smaller figure. The gust's own air is now held to nine tenths of the share. |
| `RepairPlan.TakesMoreOnlyFromAir...` allows more repair at a turn of 5 s. | That is the fix for pins in fades. It demands exactly 6% there, and nothing extra at 17 s. |
| `Draft.TakesANumberThatNothingExplains...` is gone. | `Surroundings.*` doubts the same totals and counts. A new line such as `Batch: 4711`, which had to pass, now stops a roll once. |
| `BusySnapshots` at 256,000 bytes lost its fades, which became a strict expected failure. | The rig now airs a lineage's name, as servers do, and the test had [passed by its draws](bugs/rig-without-a-name.md). That is an open bug, and the README lists it. The expected failure has 100 fades, so it does not rest on one draw. It failed as expected in 3 of 3 runs. |
| The simulation's P5 takes new bytes of a report for news, where it took a new start of a part. | A successor's longer part is new, so the old rule blamed a right answer. A repeat that is cut differently no longer counts, which is stricter. |
| `SmallCache.KeepsItsLimitUnderAWatchThatItAccepts` no longer demands that its watch of 1,000 keys is accepted. | That watch cannot fit. Its successor demands the limit at every step, the refusal, and that a watch of 300 stays. |
| The sanitized `test_everything_at_once.py` runs alone. | Its checks are the same, but it no longer meets the other stages' load. The plain run still does. |
| The test of exhausted descriptors runs without the sanitizers. | They need descriptors of their own. Its body is unchanged. |

### As strict, or stricter

| Checks | Change |
|---|---|
| Two of `BadWeather.*`, which were expected failures | Stricter: an end within three times the usual wait, not eight |
| The other expected failures that became plain tests | The same inputs, and the same demands or more |
| `KnownFault.TheLeastCacheKeepsItsLimit...`, `Blocks.PacketsFitTheLink...`, and the audit's last restart of a lone server | Put back as the later reading asked |
| The held-up write, and the paused server's | Stricter: no silence of 1 s, and a wait for the pause in place of a sleep |
| The rest of `ClosedConnection.*` | The same stories on real forwarders, with more delays |
| The simulation's steps of a terminal's clock | Each is put back, but those forward now reach the core, with a check of P4. Before, none did. |
| `AfterALongBlackout...`, `TheBroadcasterLetsNoNewConnectionPass...`, `AirRank.AsAnEarlierRelease...`, growing to five, and a restore with old settings | More checks |
| `BusyWeather` goes on past its minute until it has five gaps. | The same five gaps, and none may be abandoned over a longer time |
| `Snapshots.NeedOldKeysOnly...` | The same routes, wherever the disk stands |
| The status's `history_versions` may be null while the test waits. | The same figure must come. |
| The earlier releases' `time_reads.cpp` may print either of two forms. | Each release prints one, and both are matched whole. |
| Messages of rolls, `KESTREL.LEDGER PIECE`, and new fields and arguments in fixtures | The same files, refusals and results |
| Planted bugs | The same faults in moved code, and more of them |

A model that had not written them also read the margins below, and the tests that changed in ed0a5e63, 56033ef0 and 64582dda. All are as strict. The bond's
expected failure took another input, since its first was mended and became a plain case. The promise for closed connections now speaks of a key's field, which
loses nothing: a write to another field undoes nothing.

### Margins of the new tests

The valuation that goes without names had 2.6 s to answer before its snapshot ended. In two runs the announced cycle moved by up to 7% between
samples, and a fall of that size would take over half of the margin. It now runs at half the rate, which doubles the margin and takes 50 s. The tests of
lineages wait for a slow status. The watch with a paused reader looks for its sockets in its own network, since a worker's main thread may be in another.
The new real-time unit tests passed 4 to 30 times each, and the end-to-end tests of closed connections and overlooked disks twice, crowded onto two cores. None of that was under the sanitizers.

### What the manual no longer promises

| Change | Do users lose anything? |
|---|---|
| A closed connection's batch is refused whenever it might undo a later write. | Yes: a write that is sent and closed at once [is refused more often](bugs/write-and-close-refused.md). The changelog lacked the step, and now has it. |
| After reports are given up, publishing is refused for a cycle. | Yes: time. Those writes were acknowledged before terminals could read them. |
| A wrong step of a terminal's clock over 160 s ahead makes it stale. | Yes: time, in place of old prices that seem fresh |
| A clock that joins a feed late has a say. | Yes: without NTP, a new server's wrong clock stops publishing. |
| A majority revokes a credential or puts it back, and a restore revokes those that only other servers list. | Steps for the operator. Revocation is stronger. |
| A batch's name belongs to its publisher, not its credential. | No. The words now say what the product did. |
| A past pin does not work across a new lineage. | A little. The rule is 0.3.0's, but a restart of all servers now begins a lineage. |
| `value --at` gives up names in the last eighth of its snapshot. | No. It gave no total then. |
| A wholly full disk makes the feed unhealthy. | No. Only the words changed. |
| Repair takes more air in short cycles and far beyond the cache. | Yes: turns are 6 to 8% longer. The README's figures did not say so, and now do. |
| More rolls and loads are refused, and more totals are partial. A roll may take up and later delete keys that a plain load added. | Yes: options, some of them every day, in place of wrong deletes and totals |
| A watch of over a quarter of the cache may be refused to keep the limit. | Yes: the least cache may refuse a watch of 500 records, which 0.3.0 took by passing its limit. The changelog has the step. |
| Servers whose lists differ share no log. | No. That could lose updates. |

## The fourth reading

A fourth model, which wrote none of the changes, read the same two diffs, the rigs and the planted bugs from b658a80b to e8e72623. These verdicts are
model-made, and by reading unless a run is named. Only one planted bug was run, and no test that came after 0a625e1d.

### Looser, and not put back

`test_a_feed_whose_only_disk_is_very_slow_comes_on_air` had 60 s as an expected failure, and has the usual 120 s as a plain test. At 60 s it failed the one run that
was made with that limit, under `nice` at a load of 170 on 32 cores, and left no log.
Another 86 starts took 37 to 47 s, at loads of 100 to 205, crowded onto one core, or under the sanitizers. So that was a rare extra wait, and its cause is not known.
One commit took 3.8 s, where a probe is allowed about 4.2 s, so a member that was replaced is a guess. The old limit would fail now and then, and the new one hides that wait.

### Looser without need, and tightened

| Check | What it had lost | Now |
|---|---|---|
| `test_a_roll_deletes_nothing_unless_it_has_read_the_whole_file` | It no longer demanded that the refusal quotes the line. | It demands the new words and the quotation, and passes. |
| `BatchGateTest.ANumberThatHasCommittedIsNeverCalledRefused` | 6a8dc6b6 dropped its revoked credential. | That is back, and passes. |
| `test_restores_on_emptied_disks_never_repeat_a_lineage` | The planted bug "a restore keeps its lineage" survived it, since a lone server's start takes a higher number by itself. | It also checks the restore's own number. It failed with the bug planted, and passed without. |

### The bench's checker

bf5e0b9d closes all [five gaps](bugs/bench-and-new-lineages.md), and eases nothing. Four have tests of their own in `TwoLineages.*`. The fifth is that only a kill counts as a stop
of all. It lies in `faults.cpp`, which no test covers. The old lineage may air for 1 s after the stop is recorded, which it needs, since the record comes before the kill.
The old test's four demands are all kept. The crowd's check of its recording is stricter too.

### Reversed or replaced, with need

| Check | Why it stands |
|---|---|
| `test_a_file_that_was_cut_within_a_row...` expects a refusal of a file that lacks both its line break and its source's last key. | It had demanded the opposite of a strict expected failure with the same bytes. The refusal is the safe one, and the final keys are checked as before. |
| Three tests send `PING ALIVE` in place of `PING`. | That is the fix. Two tests now demand that a bare `PING` counts for nothing. |
| `Publishing.NumberOneSaysWhether...` sees a third batch. | A spoilt batch now asks whether its number has committed. The two old checks stay. |
| Two planted bugs, of an outage and of a recoded page, name new tests. | They had survived the old ones, which stay. The new ones test the defence directly, so no test shows either fault in an answer. |
| `test_options_and_aliases_last_until_they_are_removed` has the header `tag` for `code`. | It needs a header that is not understood, and `code` now is. |
| The two tests of a retry under narrower rights expect `TRYAGAIN` while the servers' rights differ. | That is the fix. Both still demand the lasting refusal once the rights have committed. |
| `TwoReadings.OfANameThatEndsLikeALabelDropNoRecord` expects a refusal of `Series A:,CCC,5,6`, which it had to load. | It has the shape of a remark that overwrote a record. It must still load with `--all-rows`, and is never dropped unseen. |
| The expected failure for forged packets has three where it had one. | One is mended, and its test went from one trial to 1,000. |

### As strict, or stricter

| Checks | Change |
|---|---|
| The other expected failures that became plain tests | The same inputs, and the same demands or more. The sequence from 0 no longer excuses a refusal. |
| Three of `DiskRule.*` | The same verdicts on the rule's new inputs, and one more case that must wait |
| `test_replace_fails_if_too_few...` | It goes on to a restart of all. |
| `Surroundings.*`, `KeyLedger.*`, `entry_test` and `Draft.KnowsATrailer...` | New types, with the same inputs or more. An outline now passes through its stored form. |
| The holdings' test market and collections | Every old quote and file is kept. |
| `SmallCache`'s relay, which became `FrameRelay` | It drops and passes the same packets. Its new stop at total loss is for another test. |
| `test_what_a_restore_discards_can_be_recovered` | The manual's new steps, with the same checks. It now waits for the copy. |
| The other planted bugs | The same faults in moved code, and many more |

### Margins of the new tests

`test_a_stuck_publisher_that_still_pings_is_named` judged its last ten samples before a certain version. On a busy machine those reach back to before the deadline, which an
expected failure survives and a plain test does not. It now takes ten samples from the 30th version on, which is where they began on an idle machine.
No other new test races a sleep. Nineteen end-to-end cases each ended as they should in one run under `nice` at a load of about 200. `Lineage.*`, which draws
real random numbers, passed 741 of 741 runs. The suspended watch passed 15 of 15, and eleven of the nineteen also ended as they should under the sanitizers.

### What the manual no longer promises

| Change | Do users lose anything? |
|---|---|
| Only `PING ALIVE` is a sign of life. | Yes: a publisher must change one command. The changelog has the step, and 0.3.0 takes the new form. |
| A restore no longer wins over what others acknowledge after it, and its discards are kept. | A repeated command, and disk space. Both have steps. |
| A write that may have been held up waits for a close for up to 0.9 s, where it waited 50 ms. | Yes: a distant pool that writes one field in turn is [up to six times slower](bugs/051-write-after-close.md). The changelog lacked that and its step, and now has both. |
| For a minute, a late batch 0 commits without the fields that later numbers wrote. | Yes: a second run that reuses a name within that minute has its 0 acknowledged and dropped, where it was refused. That is a known issue. The changelog lacked the step, and now has it. |
| A bad numbered batch gets `TRYAGAIN` while its server's rights differ from the committed ones. | Yes: that server gives it no lasting refusal until they agree. |
| A key goes only when the last of its sources drops it, and never if over eight have listed it at once. | Yes: a source that has stopped keeps keys listed until it is retired, as the manual says. |
| Reads in batches get 1 MiB a second while etcd holds much memory. The changelog no longer says that etcd stays within 1 GB. | Yes: time. The bound was untrue while servers rejoined. |
| A cache may pass its limit if models and arriving packets leave it under 144,000 bytes, or under what its small watches take. | The words allow more than "smaller than the models" did. The product passed its limit there before, and in more cases. |
| Watches on more prefixes than fit are refused, and a snapshot aborts after a refused field appears. | Yes: refusals and retries, in place of too much memory and a mixed answer |
| Handovers for loss grow rarer, up to 64 minutes apart. | Little: a good uplink may be found later. |
| More files are refused, and more totals are partial. Another security needs a price within 5%, where 25% did. | Yes: options. The scaled column, the list, the partial key and the wait for a fund's name lacked their steps, and now have them. |
| `--max-delete-percent` counts keys that a roll gives up. | Yes: a refusal, in place of a wrong delete later. The changelog lacked the step, and now has it. |
| The way back from `data/discarded` has four steps. | No. The single step could lose updates. |
| 1,000 terminals are said to recover at a tenth of the full size, in place of the run of 650. | No. The failure at full size is still stated. The new row rests on one run. |
| A schema has at most 63 groups, and going back to 0.1.0 needs `--above-lineage`. | No. Both were so before, and unsaid. |

### The lists of known issues

Every test that the README names is a strict expected failure, and each of those has a row. In the journal, one link was dead, four bugs with an expected failure were listed as
mended, and the tenfold prices had no file. A new bug's file had also overwritten [an older one's](bugs/whole-files-refused.md), which is back.

## The fifth reading

A fifth model, which wrote none of the changes, read the same two diffs from fcab1f36 to 4983a83f. It also read what the commits from bca22de3 on took from tests that were new in that time.
These verdicts are model-made, and by reading unless a run is named. It ran no planted bug and no audit.

### Looser without need, and tightened

| Check | What it had lost | Now |
|---|---|---|
| `LateZero.LeavesTheRecordsAsIfItHadComeFirst` and `ItsDeletionCountsOneKey` | Their bodies were unchanged, but passed only because the fixture's clock stood still. A 0 that shares a field, and reaches its server after 1 was taken, is [now refused](bugs/052-sequence-from-zero.md). | Both pass with a running clock and a 0 that was held up at its server. The first with a later 0 is the strict expected failure `CommitsThoughItSharesAFieldAndReachedItsServerAfterOne`. |
| `test_a_sequence_from_zero_survives_a_change_of_connection` | Its repeats now have the first values, so a second application would not show. | It repeats 0 after another write, which must stand. It passes. |
| Two roll tests that went with [the undone refusal](bugs/unnamed-loads-guessed.md) | They also asserted which keys stay. | Those parts are back, and pass: `test_a_key_of_a_wide_correction_expires_once_the_other_source_has_rolled_again` and `test_a_take_over_by_named_prices_deletes_no_key_of_the_master`. The second leaves out one key, which is silently kept, as an expected failure shows. |

### Reversed or replaced, with need

| Check | Verdict |
|---|---|
| `ANumberThatWasCalledRefusedIsNotTakenByAnEarlierTryOnceRightsWiden`, an expected failure | Its successor demands that the held-up try commits, which is the reverse. No promise forbids that. The loss was the next batch, and that must now get `CONFLICT`. |
| Other values under a used number, in `Publisher.check` and the audit's "Exactly once" | They must get `CONFLICT`, and a true repeat the first reply. `Publisher.check` can no longer see a repeat that applies again, but `test_every_server_tells_a_retry_from_other_commands_whatever_has_happened` can, through a failover. No forged record proves the audit's new branch. |
| The advice `--all-rows`, in the importer's tests | It is `--keep-line`, and the same files must be refused. |
| Roll tests, `OfAnUnknownWordForAScaleFillNoField` and the row `Recibo Apple Inc`, which became expected failures | Their fixes were undone, with their planted bugs. None was a plain test at fcab1f36, and each has a row in the README. The mixed history of seed 0 is a wrong delete. |
| The planted bug for a standby's deafness | The same fault, with another test to catch it |

### As strict, or stricter

| Check | Verdict |
|---|---|
| The expected failures that became plain tests | The same inputs and demands. Of six files in one test of holdings, the two that stay open are still expected failures. |
| The holdings' test market, with seven more names | With the old market and the old `WholeFiles.*`, 79 of 82 tests passed. The other three said only that an expected failure was gone. |
| The formats in `entry_test` and `test_releases.py` | They follow the new numbers, and ask more servers and older data. |
| `fetch_lines`, `NoisyFeed` and `ManualFeed` | New signatures, with the same limits and defaults |

### What the manual no longer promises

[The promises](../docs/promises.md) are unchanged.

| Change | Do users lose anything? |
|---|---|
| Only a repeat with the same commands gets its first reply. | Yes: a publisher that builds its retry from fresh values gets `CONFLICT`. The changelog has the step. |
| A late 0 that shares a field may be refused. | Yes, against fcab1f36, but not against 0.3.0. It ends a silent loss. |
| A snapshot may abort once its old values pass a quarter of a full cache. | It is a caveat in place of a fix. The product did so before, and it has an expected failure. |
| A restore forgets names and numbers, `members` names no disk while a server is off, and `status` misses two servers while they are added. | No. Each was so before, and the words were corrected in place of the product. |
| After a restore, credentials are added by SIGHUP until every server is back. | Yes: one that is added by a restart can be revoked. The changelog has the step. |
| A silent daemon is given 3 s past `--timeout`. | Little. The changelog left that out, and now has it. |
| More files are refused, and more totals are partial. A watch's total can turn partial when the feed's names come. | Yes: options and aliases. Three sentences of the changelog claimed more than the manual, and are corrected. |
| The README's rows on rolls and holdings are wider. | They name faults that testers found and that stay open. Their advice is no fix. |

### The lists of known issues

Every test that the README names is a strict expected failure, and each of those has a row. The README lacked the two cases in which a used number still acknowledges a new batch, and now has them.
The journal lists each bug once. [One](bugs/retry-under-narrower-rights.md) was listed as open with nothing open in it.

## The sixth reading

A sixth model, which wrote none of the changes, read the same two diffs from 4983a83f to da91dd7e. It also read what each commit took from tests that were new in that time.
These verdicts are model-made, and by reading unless a run is named. No seed changed, and no limit of time or size was raised.

### Looser than needed, and tightened

The audit's "Lineages rise" excused a new lineage only if most processes were down. Since 91a413dc it also does if too few of them vote. That is looser, and
[the old check was wrong](bugs/audit-took-a-joining-server-for-a-voter.md): the manual says that such a start begins a lineage.

But it took a restarted server's own word until the feed was next healthy, and parts of `keys` and `five` restart server after server in a feed that is never healthy. A quorum that was lost there without cause
would have been excused. A server that votes once it is on air now counts from then on, whatever it says later. The new case of `test_only_a_start_beside_too_few_voters_excuses_a_new_lineage` failed before that.
One run of `keys` kept "Lineages rise" through its nine lineages, and [broke another check](bugs/weak-signal-at-a-restart.md).

One gap stays. A server that has not been awaited since its restart is asked just after the next kill, and may deny that it votes while a leader is elected. To ask before the kill would change the scenario's timing.

### Looser or replaced, with need

| Check | Verdict |
|---|---|
| `Repair.WaitsLongerForAPromisedReplayWhileReportsAreLostButNotForEver` loses a report in every second, where it lost one in 2.5 s. | Looser, with the same bounds. The old workload demanded the minute of staleness that [was the bug](bugs/replay-awaited-through-short-fades.md). It now has its own test, which allows 12 to 13 s. |
| `PublisherWatch.ARefusalOfLongAgoDiscountsNoWrite` gives a sign of life from another server. | Looser. Its comment assumed that sign, and to forget a refusal without one was the bug. `OnlyTheFirstRefusedWriteAtEachServerCounts` demands the reverse of the old case. |
| `InflightBatchesTest.ARequestThatWaitedIsASignOfLife...` gives its batch a command. | The same demands. An empty batch is rightly no sign of life now, and has its own test. |
| The expected failure that replayed seed 8109756 became `LargeModels.ASmallCacheKeepsItsLimitBesideThem`. | Stricter, since it bounds the excess too. The seed was run again, and still fails with the same figures. The simulation's check is unchanged. |
| Expected failures with other inputs: `juta` for `miljoner`, and some in `WholeFiles.*` | Each input that went is now in a plain test, and the new ones show that the kind of fault stays. The one for titles and accounts now fails even with the feed's names. |
| `test_a_key_beyond_a_rolls_prefix_expires_once_both_sources_have_dropped_it` and the cost in yen became expected failures. | Looser, with the same inputs and demands. [Their fixes were undone](bugs/late-rules-for-rolls-and-drafts.md), the first with its planted bug, since they deleted a live key and gave a wrong total. Neither was a test at 4983a83f, and each has a row in the README. |
| `test_a_server_that_has_yet_to_catch_up_refuses_a_key_below_its_own` became an expected failure. | Likewise. [Its rule was undone](bugs/overwritten-signing-key.md), with its planted bug, since it kept a mistaken key. The manual again promises nothing of such a server. |
| The probe `admits`, in `test_publisher_access.py`, allows one closed connection. | Looser, and the old probe was wrong: a revocation closes a login that came just before it. The next login must still be refused. |
| Four planted bugs follow their code to other places. | The same faults. Each was run, and was caught. |

### As strict, or stricter

| Check | Verdict |
|---|---|
| The expected failures that became plain tests | The same inputs, and the same demands or more |
| The holdings' test market, with more tickers and names and a fixed time | With the old market and the old `WholeFiles.*`, 92 of 96 tests passed. The other four said only that an expected failure was gone. |
| `ThreeServers`, `LongKeys`, `LossyLink` and `Disks` | Their fixtures have new steps or parameters, and the old tests keep their inputs and demands. |
| `BadWeather.AReadEndsThoughTheMonitorsOfASlowLinkFadeEverySecond`, an expected failure | It reads 20 keys where it read 2, and must still end without the fades. |

### What the manual no longer promises

[The promises](../docs/promises.md) are unchanged.

| Change | Do users lose anything? |
|---|---|
| An empty batch, a load of no records and lasting repeats are no signs of life. | Yes: a publisher that used them as its pulse must send `PING ALIVE`. The changelog has the step. |
| A plain load with no name that adds a key also lists the keys that it corrects. | Yes: those can outlast their expiry, in place of a wrong delete. It is a known issue. The changelog lacked the step, and now has it. |
| `--take-over` may be refused, and without a name it follows no named source. | Yes: a second command, in place of a wrong delete. The changelog has the step. |
| A key beyond a roll's `--prefix` stays until that source drops it in a roll that covers it. | Yes: it can outlast its expiry for good, in place of a wrong delete. It is a known issue, and the changelog now has the step. |
| After a restore, a publisher has only the rights that the backup and the settings share, until a majority agree. | Little: refusals for that time, in place of withdrawn rights |
| A watch that only just fits can be refused when a field is added. | It is a caveat in place of a fix, with no test or journal file of its own. |
| `status` fails if its settings lack some of the feed's servers. | Yes: a monitor with an old file raises an alarm. The changelog lacked the step, and now has it. |
| After a restore, credentials may be changed at any time. | No, it promises more. But two orders of events still revoke a new one, and the changelog had lost the step for one of them. It is back. |
| A recovery needs a restart of each survivor, and a look at each damaged log. | Steps, in place of lost updates |
| Loss at distant monitors, or a report that is 6 s old, causes a handover. | Little: a storm at the monitors can cause a needless one. |
| A data folder may hold a signing key. | Little: only after a refused key, and only its owner can read it. |
| More files are refused, more totals are partial, and the manual lists more assumptions about holdings. | Yes: options and aliases. The assumptions are caveats in place of fixes, and the product made them before. |

No page promised how long a terminal waits for a replay. On a link that flickers it may now give up a hole that it would have waited for, which costs time and no wrong answer.

### The lists of known issues

Every test that the README names is a strict expected failure, and each of those has a row. The journal listed six bugs with an expected failure as mended, and four mended ones as open.
One or two respelled keys in a plain load were open with neither a test nor a row, and now have both. Only the overloaded machine has no expected failure.
Three expected failures show what no program could mend: a used name with the same commands, a restore that terminals ignore, and clocks that are wrong alike.

### After that reading

Two tests of `Draft` changed with 73e31b4d, and were read by somebody who had not written it. Beside a column of currencies, a header that names one among other words now gets no rules, on purpose.
`Price (local or USD)` moved to the test of that. Six headers lost their column of currencies in the old test, and only one of them was in the new test. All six are now.

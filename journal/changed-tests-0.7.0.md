# The tests that changed for 0.7.0

A model that wrote none of the changes read them, so the verdicts are model-made. It built and ran nothing.
It read every hunk that alters an existing test, rig, checker, model, planted bug or promise from 605e8267 to 611b8edd.
It read new test files only where they replace an old check.

## Looser checks that still stand

| Check | What it misses | The test that would be as strict |
|---|---|---|
| `RandomCrashes` with three servers | Its operator follows the advice whenever the status gives it, so a needless stop passes. The simulated supervisors forbid one, but use no real log. The checks of writes are unchanged. | Allow the advice only if at most one voter of the best log has kept its disk. |
| The rig's `vouching`, which the harness still calls `kestrel` | It now answers round after round, so a needless second question passes. | Answer again only for certificates and channels, and use the plain command by default. |

## Looser checks that were mended

| Check | What is demanded now |
|---|---|
| `is_let_in` took any failed backup for a refusal. | It demands status 1 and the command's message. |
| The archive's test of survival no longer moved its host. | The archive has a certificate of its own, and `test_it_goes_on_when_every_server_moves` is a plain test. |
| `RetiredKeys.ComeBackMarkedHoweverManyFollowThem` failed while the filter of deleted keys was gone. | The filter is back, and the test passes with both of its rolls. |
| The comparison of the plan with real processes only printed its figures. | It fails beyond a quarter. |
| The promises named fewer cases of an old copy beside an empty disk than the model excuses, and not the new wait. | They name the wait, and copies from a change of voters. |

## Changes that follow from a cure

| Check | Verdict |
|---|---|
| Files of bonds get a feed with no multiplier. | That is the feed that they had before. The tests' desk chooses it by looking into the file, and under a declared multiplier of 1 some would be wrong and complete. The promises now say so, and no test shows it. |
| The tests of `Scanner` change server at most six times. | A scan must now stay on one server. They still forbid a missed key, and demand an error from a walk that keeps moving. |
| The tests of `Access` date a ping instead of dropping it, and two publishers send a bare `PING` first. | Together with those of `Silent`, they are as strict. No bound changed. |
| The restore airs 6,000 seats instead of 20,000. | The 20,000 keep their two minutes in simulated time. A real server that is a few times slower than that would now pass. |
| The plan is held to its quarter in simulated time. | That is stricter for each start. Real processes are compared only in the benchmarks. |
| The bench's checker and tap credit more repairs. | Each has a test that still catches the true fault. The tap waits for a replay whether or not one was promised, so only unit tests check that promise. |
| The tests of graces, of owners inferred from rights, and of guessed pence and marks are gone. | Their behaviour is gone too. A purge still deletes a marked key that a stream writes. |
| Later files of one portfolio are valued under its name. | The questions are still demanded under another name. |
| Limits moved from the known issues to the promises. | No assumption of the six promises changed, and their expected failures remain. The limit on a sign of life behind a delayed write has no test, and its proof was not checked. |

The rest are as strict or stricter. That includes `voters.pml`, whose excused stories belong only to new searches of three servers.

## Changed after that reading

| Check | Change |
|---|---|
| The stories of a very slow disk and of a full one | They had come to pause the lagging server where they killed it, which avoided the new wait for an operator. The kill is back as a second case of each. The full disk's passes after `replace`, though that command reports no quorum. The slow one passes too, and is an expected failure only if the machines also reboot. |
| `test_a_relay_does_not_vouch_for_the_start_of_a_loss` | It demands that each acknowledged write be readable within 10 s, until one is held back. A model found it as strict on false acknowledgements. It now passes a false vouch that repair makes good in time. |
| The audit's publishers | Each sends a batch however short its branch. A model found that as strict. |

## The changes that came with the speed work

A model tester that changed no test read every change to an existing test, fuzzer and planted bug from 30f9d16f to a3c888b6. The tests and nine planted bugs of the live code went with it, and the expected failures of mended faults became plain tests.
It found the rest as strict or stricter, but for these.

| Check | What changed | Verdict |
|---|---|---|
| `LatePages.ServeAScanAtTheirFirstAiringAfterAGap` | Whole records may use the time that the scan left. Their latest moment is the same. | Looser. A trace showed that they can take 5.9 s by the disks' phase, where the old bound was 5 s. |
| Two tests of pinned valuations that wait for names | Their files now have names. | Narrowed on purpose, since a name that is only shown is no longer awaited. |
| `test_a_large_portfolio_is_sorted_searched_and_kept` | One click waits until its panel is shown. | Slightly looser. The failure that led to it was on crowded cores, and was not reproduced. |
| `Bulk.SolvesForPagesThatTheCacheHasDropped` | The callback that it counted is gone. | It no longer proves that cached rows were used. |
| `Bulk.AnEarlierManifestThatEndsAfterTheFirstGivesNoWrongFrame` | It sends for 22 s, not 20, to lose as many rows beside more sums. | Its workload changed, and its checks are as strict. |
| `OwnFade.NorDoesAReportThatIsLostInEverySecond` | It has two more periods of fades. | The first period passes or fails by the air's timing, so it stays inside the expected failure. |

The bench's test of skewed channels once raised P1 for the last version of its run. That version's batches touched two channels, which had aired it. The third may hold an empty report for 300 ms,
and the servers were stopped 0.1 s after the acknowledgement. The tap now listens for a second more, and the checker is unchanged. A second model confirmed the cause, and found the check as strict.
A last report that takes from 1 to 10 s would still raise a false alarm.

## The changes from 3fec27ec to 79a212ec

A model that wrote none of these changes read those to existing tests, planted bugs, rigs, models and judges. It built and ran nothing, so it did not see the five planted bugs that follow moved code being caught.
No check of an acknowledged write was loosened. The expected failures of mended faults became plain tests, and the rest are as strict or stricter, but for these.

| Check | What changed | Verdict |
|---|---|---|
| `FeedClock.AStartWaitsForTheLastClockWhichHasASayHoweverLateItComes` | It demands no start until 100 ms before `kStartWait`, which went from 5 s to 3 s. It used to demand 4 s. | Looser on purpose. No promise rests on the wait: they cover only servers that are in touch, and their 5 s is the limit on skew. The only right clock of three now misses the start if it is 3 to 5 s late, and corrects it afterwards. The test follows the constant, so it would pass a wait far below the documented 3 s. |
| The supervisor's judge | A seed may lack a committed version if a server that answers has both an old copy and a memory, and only silent servers have that version. "Two histories" is then allowed for the rest of the story. | Looser, and so is the product. Such a version may have aired, and one old disk is within what P6 assumes, so P6's "no rewind" needs this exception. It [has a test](bugs/aired-version-taken-back.md) of its own. |
| `Feed.kill()`, and the tests that now call `lose_power` or `reboot` | They also delete the servers' memories. | As strict, since these tests meet the rule for unproved disks as they did before. It is a reboot rather than a power cut, since no unsynced write is dropped. So the end-to-end stories that put back old disks after it never meet a memory. |
| `RandomCrashes`, the audit, and tests that call `Server.kill()` | Their text is the same, but their crashes now keep the memory. | Their workload changed. The first two never reboot, so `RandomCrashes.NorDoReboots` and the audit's scenario `reboots` were added beside them. |
| The two tests of `SilentVoters` for one voter of three | They no longer demand that a voter whose port is closed be removed at once. | Narrowed on purpose. For 30 s after a crash, three servers now wait if another reboots, which is a known issue. |
| `test_a_server_allows_for_a_distant_one_that_was_off_when_it_started` | It declares `round_trip_ms`, stops the near server in good order, and does not await the far one's removal. | Narrower. It tests the setting. The old fault remains without that setting, and no longer has a test. |
| The tests of moves, and `site_faults.py` | The old machine runs until the new one has started. | Their workload follows the new order of a move. The random faults no longer kill the old machine at that step, and start it again if a fault has stopped it, though a run had stopped there beside an empty disk. The new test of a loss beside a move checks no writes, while the one with `--confirm-off` still does. |
| `Exchange::check_stores` | It passes over a server whose store is ahead of the log. A quarter of the seeds now overlap. | Slightly narrower, for the broadcaster in those seeds alone. It could wait for the commit instead. |
| "Margin loan, next day" among the trials | The next day's file needs one answer, where it needed no step. | Narrowed on purpose. It demands the same total, and exactly that question. |
| `test_a_later_file_gets_the_choices_of_its_name_and_inherits_no_name` | The debt no longer changes in the later file. | Narrowed on purpose. A unit test demands the question for a changed debt. |
| `BulkPlan.SizesTheFlatDisksSumsForTheDeclaredLink` | Bursts of 200 ms get a sum for 3 rows, not 4. | It follows the changed plan, and is as exact. |
| The demo's test | It waits for ten programs, where it demanded them at one moment. | Slightly looser there, since the demo now kills a server. It checks much more besides. |

## Before the release

| Check | What changed | Why |
|---|---|---|
| `Confirming.ANumberThatEitherMarkExplainsIsAskedAbout` | Its portfolio has a name. It also demands that another's standard file is asked for its mark, and that a broker's headers still share theirs. | It demanded that one file's mark settle any other with the standard headers, which gave [a wrong total](choices-by-portfolio.md#choices-that-decided-nothing). A second model found it narrowed only there, and stricter otherwise: every earlier expectation stands with the same total, and the sharing that it showed is still shown under a broker's headers. |
| The planted bug "a title is shared though no share has shown its choice" | It now drops the untried titles from the shared layout. Its test is the same. | The shared layout keeps that list, which made the condition that it removed a second defence. That condition is deleted. |

## The reading of the whole release

A model that changed no test read the changes to tests and promises from bfdabda4 to fb4d8662. It built and ran nothing. It did not read new test files, `voters.pml` or most of `lab/supervise`.
It found no check of an acknowledged write or of an answer's value looser, beyond those above. It did find other looser checks that were not listed. Another model put these back and ran them, and nobody has read that work.

| Check | What is demanded now |
|---|---|
| `KeyFilter.ClaimsNoNewKeyAfterTenMillion` had not come back with the filter. | It is as in 0.6.0, with its bound and its expected failure. |
| `Bulk.AReceiverThatIsShortOfTimeLeavesABurstUntilItHasTime` bounded only the rows recovered. | It also bounds the sums that are worked out: 69 while short of time, and 283 afterwards. The old count was of recalled pages, which no longer exist, so the bounds of 75 and 150 are new. |
| The forty desks had no stream of changes left. | Twenty follow every version's changes over TLS. In 0.6.0 it was 39. |
| No end-to-end test used `keep`. | `test_records_under_a_kept_prefix_are_answered_at_once` does, and fails without that setting. A first try passed without it, since records that are asked for again and again are kept too. |
| The live code's bound on the cost of 10% loss had no twin. | `NoisyMarket` has its workload and its bound of 1.5. The first read under the loss takes 2.2 times as long, even if the loss is declared, so that one is an expected failure. Later reads take at most 1.24 times as long. |
| Nor had its two prefixes that are paged through together. | They take 13 times the planned wait, against the old bound of 1.3, so it is an expected failure. One prefix keeps the bound. |
| No planted bug aimed at the line that saves a row's minus for its quantity alone. | A second defence asks the question anyway. But the line decides the unconfirmed total meanwhile, so a test demands that total, and a planted bug drops the line. |

These stay looser than in 0.6.0.

| Check or promise | What it no longer demands |
|---|---|
| An earlier release's README | It does not run as written, since `create` needs the prices' terms. The test demands a refusal that names `--multiplier`, and then adds the options. The changelog has the step. |
| Temporary folders of end-to-end tests | They are in memory in all but eight files, so restores, old disks, changes of members and upgrades meet no real sync. Four such files were tried on the disk, but only 18 of their 96 tests ran in the time, all of `test_membership.py`. None failed, and the 14 that also ran in memory were no slower on the disk. That is too little to move them. |
| The disk rule's test of a disk from before the last 200 lineages | That server had to join, and must now stop at "two histories". It is the safe side, but needs an operator where P6 says that it catches up. |
| The test of seats that a fast clock has ended | They returned once the clock was set, and now need `--confirm-returns`. |
| P3 between programs | Overlapping calls of two programs may return in either order. That was a known issue, and is now an exception in the promise. |
| A row that was confirmed as a short | It stays one while its quantity is unchanged, where 0.6.0 asked again after any trade. An expected failure shows it. |
| The planted bug "a page that the cache has changed enters a sum", and the rows' fuzzer | They went with the recall of pages from the cache. The fuzzer drops cached pages where it flipped their bits. A new planted bug and `is_intact` replace them. |

A further model read the changes from 22a01a47 to a6462682, and ran nothing. It found no check of an acknowledged write looser. The supervisors' judge is stricter, and the two rows above and the bench's changes are as strict. These are looser:

- `site_faults.py` ends the old server once a move is made, so it no longer demands that it exit by itself, and it does not lose that machine during the move. The model agreed that the script, and not the product, had failed the first two seeds.
- With `--reboots`, that script accepts a needless question after any reboot.
- Two seeds of the random faults passed only when they were run again on less crowded cores. The stalled join is a known issue.
- The removal of a token now meets only a stream of changes.

It also refused the argument that no program can tell two splits of one day, since a program could refuse a bare day. That is now a known issue.

The whole suite then hung in `test_the_libraries_the_command_and_http_follow_a_tape`, both plain and sanitized. It hung whenever another file had used `kestrel.aio` in the same worker.
Each file gets a folder in memory, in a mount namespace that only the main thread enters. The package's threads from the earlier file could not see the daemon's socket, and rightly said `no_terminal`.
The rig now gives each file fresh threads. The test is unchanged.

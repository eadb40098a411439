# The tests that changed for 0.7.0

A model that wrote none of the changes read them, so the verdicts are model-made. It built and ran nothing.
It read every hunk that alters an existing test, rig, checker, model, planted bug or promise from 605e8267 to 611b8edd.
It read new test files only where they replace an old check.

## Looser checks that still stand

| Check | What it misses | The test that would be as strict |
|---|---|---|
| `RandomCrashes` with three servers | Its operator follows the advice whenever the status gives it, so a needless stop passes. The simulated supervisors forbid one, but use no real log. The checks of writes are unchanged. | Allow the advice only if at most one voter of the best log has kept its disk. |
| The rig's `vouching`, which the harness still calls `kestrel` | It now answers round after round, so a needless second question passes. | Answer again only for certificates and channels, and use the plain command by default. |
| The archive's test of survival | It no longer demands that a running archive outlast the move of its own host. An expected failure does, and the way round it is tested. | Give the archive a certificate of its own, and put that move back. |
| `RetiredKeys.ComeBackMarkedHoweverManyFollowThem` | It passed, and is now an expected failure, since the filter that marked live keys falsely is gone. | Keep an exact set of the deleted keys. |

## Looser checks that were mended

| Check | What is demanded now |
|---|---|
| `is_let_in` took any failed backup for a refusal. | It demands status 1 and the command's message. |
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
| The stories of a very slow disk and of a full one | They had come to pause the lagging server where they killed it, which avoided the new wait for an operator. The kill is back as a second case of each. The full disk's passes after `replace`, though that command reports no quorum. The slow one is an expected failure. No second reader saw these. |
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

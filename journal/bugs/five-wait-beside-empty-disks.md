# Five servers wait beside empty disks (open in part)

**Found by** `test_growing_from_three_servers_to_five`, and by a model tester on real servers. Both followed from [the guard against old copies](old-copies-lose-writes-unnoticed.md).

| How it showed | Cause | Fix |
|---|---|---|
| Three servers whose settings had been given two more waited for an operator, in 4 of 4 runs. | The new servers passed for voters that had lost their logs. | A seed notes how many servers are listed. A log that has only run on three owes nothing to the other two, unless a later generation may have begun. |
| Four of five with one empty disk waited, and advised only a start of the fifth or a recovery. | The advice left out `kestrel replace` whenever a server was silent. | It names that command if one server is silent. With two it would not work. |
| By reading, three voters went on beside two empty disks although they had promised a later generation. | The two could have voted there, with a third whose disk was put back. | They wait, unless an empty disk holds that promise too. |

**The wait is needed.** Four voters with one empty disk look safe, since the empty disk and one copy are no quorum. But two voters may have been confirmed off, and the other
three servers may have gone on. If one of those is then emptied, one put back and one off, the disks are exactly those of the harmless case.
On real servers of b167de86, which has no such wait, that story lost an acknowledged write in its one run. `TRUST_THREE` in `voters.pml` shows the like for two empty disks.

**Cost.** In the harmless case the operator must run `kestrel replace`. A seed beside two empty disks also waits if it was cut short before either had promised.
A generation that 0.5.0 began has no note, so a feed that grows by its settings may wait, unless all its servers have restarted together since the upgrade.

**Left.** A model tester found that five also wait beside one empty disk and one that is known to be an old copy. P6 allows only one old disk, so that wait may be needless.
The status does not say which disk is old. `kestrel replace` of those two brought the feed back with every write. No fix was tried, and that case has no test.

**Not done.** The model has neither the note nor the rule for later promises, and its search with an old copy has no operator.

**Tests.** `test_an_empty_disk_a_copy_and_a_silent_server_of_five_hide_no_write`, `test_four_of_five_with_an_empty_disk_go_on_by_the_command_that_they_name`,
`DiskRule.TwoServersThatTheSettingsHaveJustGainedHideNoWrite` and `DiskRule.ThreeVotersOfFiveWaitBesideTwoEmptyDisksIfALaterGenerationWasPromised`.
The demands from before the guard are expected failures: `test_five_start_with_two_empty_disks`, `DiskRule.FiveGoOnUnaskedWithTwoEmptyDisksThatWereNoQuorum` and
`DiskRule.FourVotersOfFiveGoOnUnaskedWithAnEmptyDisk`.

**A crash while the feed grows.** A model tester crashed the first two voters of a feed that had just grown from three to five by its settings, and all five then waited for an operator.
That showed in 2 of 2 aimed runs and 1 of 26 random ones, and never on b167de86. By reading, the new log notes five servers before the last two have joined. Nothing was lost, and the `replace` that the status names worked.
No fix was tried. `DiskRule.TheFirstTwoVotersOfAFeedThatHasJustGrownGoOnAfterACrash` is a strict expected failure.

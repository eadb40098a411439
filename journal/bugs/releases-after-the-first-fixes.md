# The first cure for withdrawn releases had ten faults

**Found by** a model tester who read that change, and showed each on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A refused restart of a withdrawn release's sender deleted and blocked the good release at a site of 0.7.0. | Its manifest aired, with the time of its withdrawal, before the sender refused it. | Nothing airs until the feed would offer it. | `test_a_withdrawn_release_is_not_installed_and_a_restart_does_not_offer_it` |
| A site that missed a withdrawal had no terminal once the air changed. | The changeover too demanded the offered release. | It keeps whatever reads. | `Installers.PrefersAWithdrawnReleaseToNoneOnceTheAirHasChanged` |
| A release that emptied portfolios passed. | Only their presence was checked. | What could be read before must be readable after. | `Installers.KeepsNoReleaseThatSpoilsAPortfolio` |
| The only copy was deleted though mending had failed. | A daemon that read was taken to have mended. | The installer looks for the daemon's note, and mending moves obstacles aside. | `Installers.KeepsTheCopyUntilTheDaemonHasMendedFromIt` |
| Nothing was copied where the daemon's user did not own its folder. | The user was inferred from the folder. | The daemon says whom it runs as, and a file that cannot be copied stops the trial. | `StateCopies.HoldNothingOfAnotherUser` |
| A later signing of the offered package shut the earlier one out. | The later time won. | The offer wins. | `Inboxes.TakesTheOfferedReleaseUnderAnySigningButAsNoPlainFile` |
| A manifest that was copied before its file ended the sender. | Any objection was fatal. | The earlier signing stays on air, with a warning. | `test_a_manifest_that_comes_before_its_file_does_not_end_the_sender` |
| A release that deleted files and read on was tried every night. | It was never marked. | The second time marks it. | `Installers.KeepsNoReleaseThatLosesASavedFile` |

**Two are left.** A portfolio that a user deletes during a trial comes back, since nothing shows who deleted it.
And a signing that was refused for its fast clock replaces its correction, if its command is run again once that time has come.
Listing it as withdrawn would also refuse a right signing of the same package until then. `Offers.RefuseAFastSigningThatTheOperatorHasSinceReplaced` is its expected failure.

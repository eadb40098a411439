# A site that never heard the later signing installed a withdrawn release

**Found by** the project's own review (K17). A model tester showed that one which is withdrawn during its trial stayed too.

**Cause.** Nothing tied a manifest to the present air.

**Fix.** The schema names [the release that the feed offers](../offered-releases.md). A live daemon deletes any other, and the installer asks it before and after a trial.

**Tests.** `test_a_withdrawn_release_is_not_installed_and_a_restart_does_not_offer_it`, `Installers.InstallsOnlyWhatThePresentAirOffers` and `Installers.KeepsNoReleaseThatIsWithdrawnDuringItsTrial`.

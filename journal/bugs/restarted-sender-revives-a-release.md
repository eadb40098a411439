# Restarting the sender deleted the package at every site, and revived a failed release

**Found by** model testers (`parcels` 5, `field-0.7` 8).

**How it showed.** After a restart of the manual's own command, a site collected the package again from nothing, and installed the release that its owner had left.

**Cause.** Each start signed anew, with a new time and a random key. Files and marks of failure went by the signing.

**Fix.** A signing is now a function of the file and the time, and a release that the feed knows keeps its time. A daemon keeps what it has of the same name and content. Marks go by content.

**Cost.** Signing again no longer retries a failed package. It must be built again.

**Tests.** `Offers.ChangeOnlyByANewSigningHoweverSendersRestart`, `Inboxes.KeepsWhatItHasOfAFileThatIsSignedAgainUnchanged` and `Installers.BringsBackNoReleaseThatTheSiteHasLeft`.

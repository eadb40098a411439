# An outage or a short disk marked a sound release as failed

**Found by** a model tester (`parcels` 6).

**Cause.** A trial began whenever the daemon answered, even if it was stale or could not receive files.

**Fix.** The release in use must read the feed and receive files just before a trial.

**Left.** An outage that begins within a trial, and ends while the old release is given its time, still blames the new one.

**Test.** `Installers.TriesNoReleaseWhileThePresentOneCannotRead`.

# A broken release destroyed saved portfolios

**Found by** model testers (K3, `parcels` 4).

**How it showed.** A release that deleted the state folder took the only copy with it. Without systemd, the portfolios of the daemon's own user were never copied. A release that lost files and read on was installed.

**Cause.** The daemon's user made the copy, inside the state folder, and of that folder alone.

**Fix.** The installer makes it, beside the releases, and the daemon tells it where its own user's files are. It takes only that user's files, so no link leads root to a secret.
A trial in which a saved file vanishes does not pass.

**Left.** The installer is that of the package, so a site keeps the old behaviour until its package is upgraded by hand. Where the installer and the daemon are one user, the copy is outside the state folder, but that user could still delete it.

**Tests.** `test_a_release_that_deletes_the_state_and_the_home_loses_nothing` and `StateCopies.*`.

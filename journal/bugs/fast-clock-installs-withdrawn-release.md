# One signing by a fast clock installed a withdrawn release, and blocked every correction

**Found by** model testers (`parcels` 3, `field-0.7` 7).

**How it showed.** `files send --root` ran once on a machine whose clock was 30 days fast. The site ignored every later signing in silence, and installed the release that those had withdrawn.

**Cause.** Sites ordered signings by the signer's clock, and the only guard compared that clock with itself.

**Fix.** `send --root` signs by the feed's clock, and the broadcaster refuses a manifest from after it. A live daemon forgets any time that is ahead of the feed's. Releases are ordered by [the log](../offered-releases.md).

**Tests.** `test_a_fast_clock_signs_nothing_that_airs`, `Inboxes.IsCorrectedAfterASigningInTheFuture` and `Offers.AreCorrectedAfterASigningInTheFuture`.

# An optional relay's unknown name stopped the server

**Found by** a model tester, on real processes.

**How it showed.** A server ended at its start if the name of an optional destination did not resolve.

**Cause.** Every destination's name was resolved at the start, and a failure was a mistake in the settings.

**Fix.** An optional one fails with that cause, and is looked up every 2 s like one that has moved. Any other still stops the start.

**Test.** `test_an_optional_relays_name_may_be_found_after_the_start`.

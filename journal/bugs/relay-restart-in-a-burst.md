# A relay's restart during a burst of writes

**Found by** a model tester, on real processes.

**How it showed.** One of two relays restarted in 1.5 s while a large batch aired. The batch was acknowledged, and could be read behind that relay 21 to 24 s later.

**Cause.** An outage was weighed by its count of versions, but repair's window is bounded in bytes. The burst counted as one version, and pushed the outage out of the window.

**Fix.** Repair is no longer counted on. [What a relay has not named](../named-delivery.md) is sent again before anything is acknowledged. The tester's batch was then read at once, three times of three.

**Test.** `test_a_relay_that_restarts_is_sent_what_it_missed` and `TwoDestinations.AShortOutageIsVouchedForOnceItsReportsHaveBeenSentAgain`.

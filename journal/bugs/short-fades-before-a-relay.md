# Short fades before a lone relay, and the start of heavy loss

**Found by** a model tester, on real processes.

**How it showed.** With 60 ms lost in every 430, 36 of 387 acknowledged writes were late in one run of four. An earlier tester had seen the like in the first half second of heavy loss.

**Cause.** It was not traced. Probably sums were credited against rows that they could not mend, and the monitors were then given packets that the relay had never had.

**Fix.** The monitors get only the seals, rows and sums that the relay [has named](../named-delivery.md), and what it lacks is sent again.

**Test.** `AirForARelay.ReachesTheMonitorsAsItIsNamedButForAFewLostPages` and `test_a_relay_does_not_vouch_for_the_start_of_a_loss`, which again allows no acknowledgement.

# Writes are acknowledged before a failure is known, or beside a failed relay (open)

**Found by** a model tester of [failing destinations](../failing-destinations.md). Writes are acknowledged for 1.2 s after the only relay hangs, and for up
to about 5 s after its path turns lossy, by the code's own spans. With several relays they are acknowledged for as long as one works.

**Cause.** Evidence about earlier air vouches for the next packet, and any one destination vouches for its channels.

**Fix.** None was built. Holding each receipt until a relay has answered for its version would close the first, at the price of a round trip
to the relay in every acknowledgement. Demanding every destination would close the second, and let any one site stop publishing for all.
The terminals concerned have no signal, and say that they are stale.

**Tests.** `test_no_write_is_acknowledged_once_the_only_relay_has_hung` and `test_no_write_is_acknowledged_while_one_of_two_sites_is_cut_off` are strict expected failures.

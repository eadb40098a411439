# A hub takes a relay's choice of channels for a failure

**Found by** a model tester, before release. A relay fed two others, one with `--channels 1`. Writes to channel 0 were refused, 11 of 11. 0.5.0 went on.

**Cause.** The hub named only the channels that all its outputs named, and an answer did not say why one was missing.

**Fix.** An answer also names the channels that are left out by choice. A hub vouches for a channel if some output is meant to carry it,
and all such outputs do. The tester's case then had 50 of 50 writes acknowledged.

**Cost.** An answer is two bytes longer.

**Test.** `test_a_hub_vouches_for_the_channels_that_its_relays_share_out`.

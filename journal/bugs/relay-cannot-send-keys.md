# A relay that cannot send the keys vouches for every channel

**Found by** a model tester. The relay's firewall refused the group of shared keys, and a seat was cut off. A paying terminal then got none of
67 and of 50 acknowledged writes, while the feed was healthy.

**Cause.** Refused sends were remembered only for the 16 ordinary channels, and the keys are too few to count as choking.

**Fix.** A destination carries no channel once its keys have been refused for 250 ms, until some leave. The tester's case then had its writes refused,
and the feed was unhealthy.

**Cost.** Publishing stops at once, though terminals could read until the next change of key.

**Test.** `test_a_relay_tells_that_it_cannot_send_the_keys`.

# A relay on a group skips the channels after an unheard one

**Found by** a model tester. A relay started while channel 1 of three was unheard, and 53 of 53 and 35 of 35 acknowledged writes to
channel 2 never arrived behind it.

**Cause.** It joined a channel's group only once it had heard the one before.

**Fix.** Without `--channels` it joins all 16 groups at once.

**Cost.** Other traffic on those groups now reaches the relay's host. It is not repeated.

**Tests.** `test_a_relay_on_a_group_repeats_the_channels_after_an_unheard_one`.

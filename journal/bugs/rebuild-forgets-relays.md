# A rebuild forgets which destinations are relays

**Found by** a model tester of [failing destinations](../failing-destinations.md), and confirmed in [the audit of 0.5.0](../audit-0.5.0.md).

**How it shows.** A relay hangs, or a network silently drops its packets, from before a rebuilt feed's first start. The servers take it
for a modulator and report no problem, so they acknowledge writes that its terminals do not get.

**Cause.** Only `data/relays` records that an address has answered, and a new bundle has no such file. Nor has a restore onto empty disks.

**State.** Open. The rebuild's steps now copy that file over, which works. The cure is for the settings to declare each relay, so that nothing has to be remembered.

**Test.** `test_a_rebuilt_feed_knows_that_its_relay_is_silent` passes with the copied file, and is a strict expected failure without it.

# A relay reports success while its outputs fail

**Found by** a model tester. With the relay's cable pulled, 52 of 52 and 46 of 46 acknowledged writes never arrived. With a dead second
relay after it, 52 of 52 and 36 of 36 did not. The feed was healthy, and the relay logged nothing.

**Cause.** The relay trusted `sendmsg`. It looked at neither the carrier nor ICMP errors, and added its outputs together.

**Fix.** It sends through the servers' own `Destinations`, which also takes a further relay's answers. It names a channel only while
every output that should carry it does, since it cannot know which of them terminals hear.

**Cost.** One failed output fails the whole relay, as the servers see it. The other outputs still get the air.

**Tests.** `test_a_relay_tells_that_its_cable_is_out` and `test_a_relay_tells_of_the_relay_after_it`.

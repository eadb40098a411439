# A restart forgets which channels a dead relay leaves out

**Found by** a model tester. It came with [the rule that every destination must vouch](one-destination-vouched-for-all.md).

**How it showed.** With a relay for one channel dead, the other channel took writes. After a restart of the servers, it took none.

**Cause.** Only a relay's answers name its channels. One that has not answered is taken to need them all, which is the safe side.

**Fix.** Servers keep those channels on disk, and tell each other. One that was off while the relay gained a channel would acknowledge that channel without it, so a relay is excused only where all agree.

**Test.** `test_a_dead_relay_stops_only_its_own_channel_after_a_restart`.

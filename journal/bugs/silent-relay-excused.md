# A silent relay was excused from a channel that it had gained

**Found by** a model, by reading. A model tester then showed it on real processes.

**How it showed.** A relay was restarted with more channels while its link was cut. Writes to those were acknowledged without it.

**Cause.** Servers remembered what a relay had last left out, on disk too, and went by that for as long as it was silent.

**Fix.** Only a present answer, or `relays` in the settings, excuses a relay from a channel. The memory is gone. This undoes [an earlier fix](restart-forgets-a-relays-channels.md) for feeds that declare nothing.

**Test.** `test_a_silent_relay_is_not_excused_from_a_channel_that_it_once_left_out`.

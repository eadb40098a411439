# SIGHUP takes a rate that is too low for the feed's channels

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** A server that finds an error on SIGHUP "keeps its old settings" (docs/install.md). `create` and `add-channel` demand 64,000 bit/s for
each channel.

**How it showed.** A feed of 16 channels is given 128,000 bit/s by SIGHUP. The rate was taken, and 0 of 5 writes were acknowledged, in 2 of 2 runs. At
2 Mbit/s all were.

**Cause**, from reading the code. `Server::reload` (src/server/node/server.cpp) does not call `check_room_for_channels`.

**Fix.** It calls that check now.

**Test.** `test_sighup_refuses_a_rate_that_is_too_low_for_the_channels`.

# A relay vouches for channels that it does not repeat

**Found by** a model tester. With a relay for each channel and one of them dead, 50 of 50 and 47 of 47 acknowledged writes never
arrived. After `add-channel` behind a relay with `--channels` it was 46 of 46 and 47 of 47, and the feed was healthy.

**Cause.** The relay counted what it passed over as repeated, and any working destination vouched for every channel.

**Fix.** An answer names the relay's channels. The monitors' group gets a channel only while some destination carries that one.

**Cost.** The answers of a relay of 0.5.0 no longer count.

**Tests.** `test_a_relay_vouches_only_for_its_own_channels`.

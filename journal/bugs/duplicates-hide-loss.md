# Duplicates hid a relay's loss

**Found by** a model tester, on real processes.

**How it showed.** With 40% of loss and then every datagram doubled, 53 of 84 acknowledged writes were late by up to 24 s, and the feed was healthy.

**Cause.** The relay counted every copy, so each cancelled a loss.

**Fix.** It [names packets](../named-delivery.md), and a name counts once.

**Test.** `TwoRelays.VouchForNothingThatTheirTerminalsLackAndRecoverFromAnyWeather`.

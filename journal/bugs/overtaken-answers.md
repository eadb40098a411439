# Overtaken answers vouched for lost air

**Found by** a model tester, on real processes.

**How it showed.** With 45% of loss on the way to a relay and 60 ms of jitter on the way back, 46 of 73 acknowledged writes were late by up to 25 s, and the feed was healthy.

**Cause.** A lower count was taken for a restart, so the next answer seemed to have repeated all that the relay ever had.

**Fix.** An answer has its relay's start and a serial, and [names packets](../named-delivery.md) in place of counting them.

**Test.** `TwoRelays.VouchForNothingThatTheirTerminalsLackAndRecoverFromAnyWeather` and `RelayAnswer.IsNewsOnlyIfItIsLaterThanTheLast`.

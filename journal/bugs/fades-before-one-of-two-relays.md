# A relay that kept fading vouched for what it never got

**Found by** a model tester, on real processes.

**How it showed.** Beside another destination, the way to a relay was down for 0.8 s in every 2 s. Of 76 acknowledged writes, 47 were unreadable behind it for over 10 s, and the feed was healthy.

**Cause.** The monitors heard those reports through the other destination, so they were left to repair, which could not keep up. The [measure of a relay's loss](lossy-way-to-a-relay.md) forgot
each fade within a second.

**Fix.** Beside other destinations, a relay vouches for nothing, and soon fails, while its fades take more of about 10 s than the limit on loss. One fade alone cannot do that.

**On the way.** At first each new broadcaster began that count afresh, and 4 of 13 writes were still late. One fade is now enough at a relay that has lately failed another server.
No write was late in six runs at 29 to 50%, in which 2 to 6 were acknowledged.

**Cost.** Such fades stop publishing. If all servers share them, the air moves every 3 or 4 s.

**Test.** `TwoRelays.VouchForNothingThatRepeatedFadesHaveTaken`, since [named packets](../named-delivery.md) took the place of this fix.

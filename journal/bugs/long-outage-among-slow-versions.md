# A long outage passed for a short one where versions came slowly

**Found by** a model tester, on real processes.

**How it showed.** One of two relays was down for 20 s, among distant or paused servers. A batch was acknowledged 4 s after its return, and could be read 16 to 26 s later.

**Cause.** Repair's window was turned into a count of versions by the usual interval between them.

**Fix.** An outage is [made up by a replay or by the pages](../named-delivery.md), and never by repair. How long terminals have waited goes by the feed's own stamps.

**Test.** `TwoDestinations.ALongOutageIsVouchedForOnlyOnceThePagesHaveAiredAfterIt`.

# Four restarts in one blackout made terminals reload

It was never released.

**Found by** a model tester, who restarted all servers four times while the uplink was dead.

**How it showed.** A write was acknowledged as soon as the link was back. A terminal that had lost nothing dropped its cache, and showed the write 35 s later, in a cycle of 37 s (4 of 4 runs).
With three restarts it took under 2 s.

**Cause.** The beacon named the latest three [ancestors](../lineages-on-air.md) that had committed anything. Each lineage in the blackout committed versions that nobody heard, and they pushed out the only one that terminals knew.

**Fix.** The beacon also names the ancestor that holds the last report which the monitors heard. The tester's case now takes 1.6 s.

**Cost.** About 25 bytes in each beacon of such a lineage. The air's format is as it was.

**Test.** `RestartOfAll.CostsNoPageHoweverManyFallInOneBlackout`, which failed in all six seeds without the fix.

# Handovers and health go by thresholds (open)

**Found by** model testers of [uplinks](../choosing-an-uplink.md) and [destinations](../failing-destinations.md).

**How it shows.** A broadcaster that loses 9% keeps the air beside a perfect standby, and the feed is healthy. Where probes pass and the air does not, handovers go on without helping.
The feed is also healthy while a full link refuses every batch, though the status then gives a caution.

**Cause.** A few probes cannot measure a small loss, so no other uplink is looked for below a tenth. Refusals are kept out of the health, since one publisher can cause them.

**No fix was tried.** A lower threshold would bring more handovers that do not help.

**Tests.** `Uplinks.OneThatLosesJustUnderATenthGivesWayToABetterOne` is a strict expected failure. Refusals [now count](../remaining-stops.md) against the health.

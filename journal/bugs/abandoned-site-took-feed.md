# An abandoned site of three servers took the feed back

**Found by** a model tester, on two sites of three real servers. It came with [a lineage for each generation](../generation-lineages.md).

**How it showed.** A site that had once been restored was replaced by another, and switched on again while its successor was
restarting. Its new lineage was the higher, so a terminal went back to old records and the successor was barred.

**The cause.** A generation's lineage gained a hundredth of the time since the site's restore. That passes a later restore
after 100 times the span between the two: four days, for a span of an hour.

**The first fix.** It gains a hundred-thousandth, so an hour gives 11 years, and five minutes give 11 months. The number
still rises every 100 ms, which is less than a start takes.

**The second fix.** A site that was replaced within seconds of its own restore still passed its successor within weeks. So
[the air now names each lineage's site](../lineages-on-air.md). Terminals never move to an earlier one, and its servers give way to a
later one whatever the numbers are. The factor stays, for terminals of 0.3.0.

**The cost.** Two starts from copies of one disk now draw the same number if the clock has been put back and reads the same
to 100 ms, not to 100 microseconds. After a start with the clock behind, up to 14 hours pass, not 50 s, before the clock
orders the generations again. If every disk is put back in that time, terminals may say `old_lineage`.

**The tests.** `Lineage.OfASiteThatWasAbandonedAfterAnHourStaysBelowForTenYears`, `Lineage.OfAnAbandonedSiteStaysBelowHoweverSoonItWasReplaced`,
`AirRank.AnAbandonedSiteGivesWayHoweverHighItsNumberIs` and `Lineages.AnEarlierSiteIsIgnoredHoweverHighItsNumberIs`.

# The manual's gap was not the design's

**Found by** a model tester. A terminal stayed live for 2.2 s at one version while a large report aired, and the manual called 600 ms
without a new version a gap.

**Cause.** The manual was mistaken. The design's gap is a missed version or silence, and `docs/concepts.md` said so. While the parts of
the next report keep coming, nothing has been missed, the cache is right for the newest whole version, and the stated age is true.
Going stale would make every terminal dark for each large batch, and would protect nothing.

**Fix.** `docs/promises.md` defines silence as 600 ms without a new version or a new part of a report. The code is unchanged.

**Tests.** The simulation holds every terminal to that definition. `KnownFault.ARepeatOfAReportsFirstSectionEndsNoSilence` and
`LargeReports.EndNoSilenceByRowsThatComeLongAfterTheirBlock` show that nothing else counts as news.

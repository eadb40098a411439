# On an upgraded feed, a valuation resumes later than prices (open)

**Found by** a model developer, as a known issue of 0.5.0.

**Cause.** The upgrade from 0.4.0 adds the mark of a dropped key in a group of its own. Every added group is in a report's second section, which is repaired after the first.

**No fix was tried.** It would move a field between groups, which a schema cannot do.

**Test.** `AddedMark.IsReadAsSoonAsThePricesAreAfterAFade` is a strict expected failure.

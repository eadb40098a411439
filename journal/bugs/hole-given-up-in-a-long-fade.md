# A terminal gives up its hole in a fade of minutes (open)

**Found by** a model tester, as what remained of [an earlier bug](hole-given-up-in-the-dark.md). Once the fade ends, writes are acknowledged that the terminal shows only when its pages air again.

**Cause.** A terminal waits for a replay through about a minute of heard reports. The servers keep the reports for longer, and take a heard replay to have reached it.

**Fix.** Time ran out before one was tried. The servers could give reports up as soon as a terminal would, and so refuse writes until every page has aired again.

**Tests.** `FadingUplink.CostsNoneThoughItLastsForMinutes` is a strict expected failure.

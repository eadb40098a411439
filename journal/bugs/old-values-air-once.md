# A fade aborts a snapshot where old values air only once (partly fixed)

**Found by** the grid, [on `registry`](../near-the-cache.md).

**Cause.** Old values air again only if they need under 1% of the link. A burst also cancelled the second airing of all that fell in it.

**Fix.** A burst that is shorter than the delay of the second airing now only puts that off. This helps only feeds that repeat their old values at other times.

**What failed.** They were aired again whenever twice their need fitted a fifth of the link. The expected failure below then passed. But
`KnownFault.ASnapshotsSecondStepFinishesThoughItsFirstWaitedATurn` answered none of its ten reads in a cache of 290 KB, and a wait at 18% loss took over twice its forecast.
Neither was traced for lack of time, so the change was undone.

**Tests.** `OldValues.OfAShortBurstAirAgainOnceItHasPassed`, which was not run without the fix. `LinksInAFade.NeitherMoveNorAbortASnapshotThatHasAnswered` is a strict expected failure for what is left.

# A repeat of a report's first section ended a silence

Found by the simulation, in seed 4000030, once a model tester had made its check of silence stricter. A sender was
replaced between the two sections of a report. Its successor replayed the first 2.9 s later, and a stale terminal was
live again at the old version.

**Cause.** A part was news if it lay beyond the parts that were still arriving, and that list is emptied as they come.

**Fix.** The receiver keeps the furthest version, section and byte of a report that it has heard of. Only a part that
goes beyond that is news.

**Cost.** While a successor replays a large report, terminals stay stale until it passes what they had heard.

**Test.** `KnownFault.ARepeatOfAReportsFirstSectionEndsNoSilence`, which was an expected failure.

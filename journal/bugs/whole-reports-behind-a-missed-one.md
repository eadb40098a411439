# Reports that had come whole did not count as sent, behind one that was known to be missed

**Found by** fresh seed 42588 of the simulation, as "P5: an answer at version 225 after report 226 was heard".

**How it showed.** One block announced several large reports, and a row of the first one's second section was lost. A takeover then began with the second report.
The terminal gave prices at the first version with no gap in that group, though it held the next three whole. No value was wrong.

**Cause.** `ReportReceiver::settle` waited for the rows of the oldest announced part, even once a replay had shown that its version was past.

**Fix.** Only a part of a version that does not yet count as sent is waited for.

**Cost.** None.

**Test.** `LargeReports.ThatCameWholeCountAsSentOnceOneBeforeThemIsKnownToBeMissed`. The seed passes.

# A terminal answered one version late after a handover within a report

**Found by** a model tester, in seed 3780 of 0.5.0.

**Cause.** A sender announced the first part of a report and handed over. Its successor announced the whole report from the same offset. `ReportReceiver` ordered
parts by their start, so it ignored the longer one, and did not learn that the report had ended until the next block.

**Fix.** A part that reaches further in the same report lengthens the one that is awaited. That costs nothing.

**Test.** `LargeReports.CountAsSentWhenASuccessorSendsWholeWhatWasOnlyBegun`.

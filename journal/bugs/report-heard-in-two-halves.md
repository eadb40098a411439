# A batch was acknowledged before any one receiver had its whole report

**Found by** the simulation, in seed 6000103, after the broadcaster had been cut from the air for 0.45 s.

**Cause.** Repair brought one section of a lost report. The other section's stream had given up on it, and it came in a replay. A monitor joined the two halves and
counted the report before the rest of the replay. Every byte had aired, but neither the checker's tap nor its repairing receiver had both sections.

**Fix.** A monitor counts a report once all of it has come in blocks, or all of it is in its streams. A replay is always in blocks, so one whole replay suffices.
The other way was to let the checker join the halves too. That would have been a weaker check, so the checker is as it was.

**Cost.** In this case the acknowledgement waits for the replay's second section, or for another replay if the monitors lose that.

**Test.** `ReportTally.AwaitsTheWholeReplayOfAReportThatOneStreamHasGivenUp`.

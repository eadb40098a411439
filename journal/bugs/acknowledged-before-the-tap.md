# A batch is acknowledged before the simulation's tap has its reports (open)

**Found by** `kestrel-lab simulate --seed N --trace` at 3087ff70, as a breach of P1. The first two also fail at 8a977206,
where the third was not run.

| Seed | Fails at | Acknowledged version | The tap lacks | Just before |
|---|---|---|---|---|
| 5000629 | 37.197 s | 317 | Report 315 on channel 5 | The signing key is rotated at 36.298 s. |
| 5001878 | 11.206 s | 52 | Report 52 on channel 2 | The log stalls from 5.2 to 9.4 s, and the sender stands down. |
| 5001739 | 512.359 s | 5102 | Report 5044 on channel 2 | Many replays, and a handover at 511.789 s. |

Each batch is in the log, since that is checked first. The doubt is whether a terminal could have had the reports.

**The cause is not known,** nor whether it lies in the monitors or in the check.

**A wrong guess.** `Monitor::count_repaired` counts a whole report that waits behind a hole, and `AiredReports` does not.
With `has_repaired` counting those too, the first two seeds failed at the same moments. That change was dropped.

**Leads, from reading alone.**

- `Monitor::return_for` starts its streams again for a replay of a report that they have passed. `AiredReports` never does.
- `Delivery` has one tap, whereas the servers merge the watermarks of monitors that began and gave up at different moments.
- `ReportStream::waiting` does not call `is_intact`, as `record_at_cursor` does.

The next step is to print which path of which monitor counts the report, and what the tap has of it at that moment.

**Tests.** `KnownSeeds.AcknowledgesOnlyWhatHasAiredAfterAKeyRotation` and
`KnownSeeds.AcknowledgesOnlyWhatHasAiredAfterAStallOfTheLog` are strict expected failures, by seed. The third seed
takes over 40 s, and has no test.

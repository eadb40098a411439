# A broadcaster that could not send kept the feed off the air

**Found by** the simulation, in 5 of 10,000 fresh seeds. It was not shown on real processes: a broadcaster that a model tester stopped and continued in eight duty cycles was
replaced each time, before the fix too, and no publisher waited over 2.1 s.

**How it showed.** A committed version was not on air after 10 s, with one server in trouble. None of those versions had been acknowledged.

| Seeds | Cause | Fix |
|---|---|---|
| 8107695, 8107775, 8109620 | The broadcaster took over 300 ms to apply each version, so each lease ran out before it could send. The standbys saw the log go on. The monitors' silence was excused, since the server had not been sending. | It hands over to a ready server once its lease has lapsed twice, 2 s or more apart, with its reports late all the while. Late means that publishing is refused for an unheard air, or that the oldest unheard report is 4 s behind. |
| 8109782 | It took about 200 ms for each version, and sent for a moment between them. From 150 ms on, each lease is renewed only after it has lapsed. Every lapse began the wait for a replay afresh, so a report that no monitor had heard was never sent again. | The same. |
| 8106899 | It was cut from the air amid large reports, and handed over after 6.2 s. Its patience included three times the air of four reports that had long been heard. | Only the last of those counts, unless this sender had to replay them. |

**What failed on the way.** The first rule asked for over 200 ms of work in every version. A sweep from 100 to 300 ms still broke P1 from 150 to 200 ms, and wherever the work varied.
The second counted lapses, but only while nothing was heard. It missed a sender whose reports were heard steadily and fell ever further behind. With both signs, all 336 runs of the sweep pass.
On real processes, that handed over three times in 30 s for nothing, with large batches and every disk slow. So a lapse after a commit of over 150 ms does not count.

**What was weighed.** To stop excusing a lapsed lease would hand over whenever every disk stalls, which gains nothing.

**Cost.** If all the machines are that slow, they hand over in turn every few seconds, and little airs either way. Amid large reports, a silent air now closes publishing sooner.

**Tests.** `MuteBroadcaster.OneWhoseWorkOutlastsEachLeaseHandsOver` and `LargeReportsThatWereHeardLongAgoDoNotPutOffItsHandover` failed without their fixes. In the second, the handover
comes after 2.8 s, where it took 3.7. `ASpellOfSuchWorkThatEndsCausesNoHandover` and `LapsesThatEveryServersLogWouldCauseBringNoHandover` guard the other side. `OneWhoseLeaseKeepsLapsingHandsOverIfItIsCutFromTheAir` and
`OneThatSendsLessThanItCommitsHandsOver` failed with the first rule. The five seeds pass.

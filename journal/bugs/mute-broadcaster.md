# A broadcaster that could not send kept the feed off the air

**Found by** the simulation, in 4 of 10,000 fresh seeds. It was not shown on real processes.

**How it showed.** A committed version was not on air after 10 s, with one server in trouble. None of those versions had been acknowledged.

| Seeds | Cause | Fix |
|---|---|---|
| 8107695, 8107775, 8109620 | The broadcaster took over 300 ms to apply each version, so each lease ran out before it could send. The standbys saw the log go on. The monitors' silence was excused, since the server had not been sending. | It hands over to a ready server after 2 s of such versions while the air is unheard. Publishing is refused by then, so the versions are empty, and no batch can be the cause. |
| 8106899 | It was cut from the air amid large reports, and handed over after 6.2 s. Its patience included three times the air of four reports that had long been heard. | Only the last of those counts, unless this sender had to replay them. |

**What was weighed.** To stop excusing a lapsed lease would hand over whenever every disk stalls, which gains nothing.

**Cost.** If all the machines are that slow, they hand over in turn every few seconds, and nothing airs either way. Amid large reports, a silent air now closes publishing sooner.

**Tests.** `MuteBroadcaster.OneWhoseWorkOutlastsEachLeaseHandsOver` and `LargeReportsThatWereHeardLongAgoDoNotPutOffItsHandover` failed without their fixes. In the second, the handover
comes after 2.8 s, where it took 3.7. `ASpellOfSuchWorkThatEndsCausesNoHandover` guards the other side. The four seeds pass.

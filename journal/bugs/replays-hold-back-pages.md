# Monitors that fade or are deaf hold back the pages

**Found by** a model tester, on real processes at 1.5 Mbit/s. Only the monitors were deaf, for 0.2 s in each second. A terminal with a perfect signal got almost no new pages, so a read of 500 records
took 92 s in place of 22, and ended only after the fades. Writes were acknowledged, the status called the feed healthy, and no value was wrong. It did not show at 40 Mbit/s.
Monitors that were wholly deaf for 70 s did the same at 40 Mbit/s too: no new page aired after 16 s, and the read took 91 to 123 s.

**Cause.** Each replay starts the sender afresh, and takes the disks back by all that may have been on its way. On a slow link that is about as much as they gain between two fades.
While the monitors hear nothing, each handover takes the disks back to the first unheard report.

**What was mended.** The announced cycle also fell from 24 to 5 s, and snapshots aborted after 8 s. Since [takeovers no longer add up](takeovers-shorten-the-cycle.md), it follows the real one, and those snapshots last. The read still took 93 s.

**What was weighed.** A replay or a fruitless handover could leave the disks where they are. But a fade or a cut of the uplink looks the same, and its pages would then wait a whole turn.
The sweep after reports were given up also relies on that step back.

**Fix.** After a short fade, a replay leaves the disks alone if they were taken back within six times the transit of a page, and no sweep is under way.

**Cost.** If those fades were the uplink's, the pages that they took wait for their sums or their next turn.

**Deaf monitors are mended.** The air now moves only to a server whose probes they hear, so a simulated storm of 18 minutes brought no handover. At three phases and two sizes,
a read beside deaf monitors took 20 to 41 s, against 21 to 45 s beside sound ones.

**Tests.** `BadWeather.AReadEndsThoughTheMonitorsOfASlowLinkFadeEverySecond` and `AReadEndsThoughTheMonitorsAreDeaf`.

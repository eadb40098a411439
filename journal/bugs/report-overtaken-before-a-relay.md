# A relay vouched for a report that came after its terminals had given up

**Found by** a model tester, on real processes, just after relays had begun to [name their packets](../named-delivery.md). Release 0.7.0 has it too.

**How it showed.** After 4 s with 1.6 s of jitter before one of two relays, acknowledged writes were read 30 s later, in 2 trials of 3.

**Cause.** By reading, late seals bring old windows of repair, so the terminal takes its hole for one that repair cannot reach, and skips it after 500 ms. The packet then came, was named, and counted.

**Fix.** A seal or row that was not sent again, and is named over 500 ms after a later seal of its channel, has the reports given up. A replay would not do, since the terminal ignores it too.
No write was late in six trials of the tester's script.

**Cost.** Each of those trials refused writes for about 20 s, while the pages aired.

**Tests.** `AirForARelay.ComesTooLateIfItIsOvertakenByMoreThanATerminalWaits` and `TwoDestinations.NorIsAReportThatCameAfterTerminalsHadStoppedWaiting`.

**On the way.** At first a relay's restart in a burst then waited for the pages, three times of three. A seal's spare has the seal's name, so it seemed to have come late
by itself when the seal was sent again. It now counts as sent again too.

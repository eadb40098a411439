# Overloaded servers have a takeover with no fault

**Found by** [the bench](../quiet-runs.md), on `consolidated`.

**Cause.** Those runs were not traced. The simulation shows one way to it. A broadcaster whose work outlasts each lease hands over, and does not know that the others are as slow.

**Fix.** Heartbeats say how long a server takes to apply an entry, and a busy broadcaster passes over one that is as slow. Reports that left late are no longer blamed on the uplink.
[The entry on overload](../overload.md#handovers) has the options, and two handovers on a far more starved machine that remain.

**Tests.** `MuteBroadcaster.KeepsTheAirIfEveryServerIsAsOverloaded`, and those of `HeardBroadcaster`.

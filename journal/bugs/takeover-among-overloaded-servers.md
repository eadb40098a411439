# Overloaded servers have a takeover with no fault (open)

**Found by** [the bench](../quiet-runs.md), on `consolidated`.

**Cause.** Those runs were not traced. The simulation shows one way to it. A broadcaster whose work outlasts each lease hands over, and does not know that the others are as slow.

**No fix was tried.**

**Test.** `MuteBroadcaster.KeepsTheAirIfEveryServerIsAsOverloaded` is a strict expected failure.

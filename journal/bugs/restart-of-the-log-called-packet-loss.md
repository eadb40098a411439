# A restart of the log was called packet loss

**Found by** `test_a_terminal_does_not_blame_its_link_when_the_servers_lose_their_majority`, once, under the sanitizers on a loaded machine. The terminal warned that packet loss was spoiling pages as it came live again.

**Cause.** By reading, `LossMeter` counts a silence as a fade for as long as the versions that it missed would usually take. A log that starts again makes several at once. Four of them are enough for the warning after a silence of 5 s.

**Fix.** The silence before a new lineage is an outage. A real fade at that very time is not counted either.

**Test.** `LossMeter.TakesTheSilenceBeforeANewLineageForAnOutage`.

# A wrong server clock can stop publishing, or overrule the right one

**Mended where the servers have evidence.** It comes from [the design of feed time](../feed-time.md). Each part needs servers without NTP.

| Part | Cause | Now |
|---|---|---|
| All servers restart, and one clock has fallen behind. Publishing was refused until it was set. | One slow clock beside two right ones looks like one right clock beside two fast ones. | A clock that is earlier than a stamp which it had reached has been seen to go back, so it is ignored, as it would have been while they ran. One that went back by less than the stop lasted, or ahead, still stops publishing. |
| Two servers with clocks ahead run a feed for over 2 minutes, and the right one joins or is set. It was ignored. | A late joiner is excused, so that a replacement with a flat battery cannot stop the feed. | If its kernel says that it is synchronised, and no other that counts is, it is heard. The feed clock goes back to it, and publishing is refused until the others are set. |
| The same, and the right clock is not synchronised either. | The same | **Open.** |
| After a clock steps back, a call to a hung peer may outlast its deadline, and delay that server's publishers. | gRPC's timers seem to use the wall clock. | Open. It was inferred from a channel that did not reconnect, has never been seen, and has no test. |

**What failed on the way.** The last stamp alone is no evidence. After a step back it stalls ahead of every right clock, so two clocks
that boot ahead again would have had the right one ignored. A clock's standing therefore says whether it agreed while stamps were not stalled.

**Why the third part cannot be mended.** Errors of +1 h, +1 h and 0 give the servers exactly the readings of 0, 0 and -1 h, an hour later.
`FeedClock.AStartWaitsForTheLastClockWhichHasASayUntilTheFeedHasSettled` demands that the second goes on, as the manual promises for a wrong
minority. To heed the joiner in both would let one flat battery set the feed back, and make every terminal stale.

**The cost.** One server whose NTP source is behind stops publishing if no other has NTP.

**The tests.** `FeedClock.AFlatBatteryAtARestartOfAllStopsNoPublishing`, which was an expected failure,
`FeedClock.AStampThatHasStalledAheadExcusesNoClockAtARestartOfAll` and `FeedClock.TheOnlySynchronisedClockIsHeardHoweverLateItJoinsOrIsSet`.
`FeedClock.TheOnlyRightClockIsHeardWhenItJoinsASettledFeed` is still a strict expected failure.

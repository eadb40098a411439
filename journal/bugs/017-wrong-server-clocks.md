# A wrong server clock can stop publishing, or overrule the right one

**Mended where the servers have evidence.** It comes from [the design of feed time](../feed-time.md). Each part needs servers without NTP.

| Part | Cause | Now |
|---|---|---|
| All servers restart, and one clock has fallen behind. Publishing was refused until it was set. | One slow clock beside two right ones looks like one right clock beside two fast ones. | A clock that is earlier than a stamp which it had reached has been seen to go back, so it is ignored, as it would have been while they ran. One that went back by less than the stop lasted, or ahead, still stops publishing. |
| Two servers with clocks ahead run a feed for over 2 minutes, and the right one joins or is set. It was ignored. | A late joiner is excused, so that a replacement with a flat battery cannot stop the feed. | If its kernel says that it is synchronised, and no other that counts is, it is heard. The feed clock goes back to it, and publishing is refused until the others are set. |
| The same, and the right clock is not synchronised either. | The same | A clock that the feed has never seen has a say however late it joins, unless it reads a date before 2025. |
| After a clock steps back, a call to a hung peer may outlast its deadline, and delay that server's publishers. | gRPC's timers slept on the wall clock. | [They no longer do](rpc-waits-on-the-wall-clock.md). |

**What failed on the way.** The last stamp alone is no evidence. After a step back it stalls ahead of every right clock, so two clocks
that boot ahead again would have had the right one ignored. A clock's standing therefore says whether it agreed while stamps were not stalled.

**The third part is a choice.** Errors of +1 h, +1 h and 0 give the servers exactly the readings of 0, 0 and -1 h, an hour later. So they either
commit by a clock that may be ahead, or stop for one that may be wrong. They now stop, as they always did in a feed's first 2 minutes. A flat battery
is still ignored if it has reset its clock by years, and so is any clock beside a majority with NTP, or of a server that has agreed before.

**The cost.** One server whose NTP source is behind stops publishing if no other has NTP. Without NTP, so does a wrong clock on a server that has been
away since the feed was created or restored. If that is behind, terminals are stale too, until it is set or its server stopped.

**The tests.** `FeedClock.AFlatBatteryAtARestartOfAllStopsNoPublishing` and `FeedClock.TheOnlyRightClockIsHeardWhenItJoinsASettledFeed`, which were
expected failures, `FeedClock.AStampThatHasStalledAheadExcusesNoClockAtARestartOfAll`, `FeedClock.TheOnlySynchronisedClockIsHeardHoweverLateItJoinsOrIsSet`
and `FeedClock.AClockThatJoinsLateStopsNothingIfItCannotBeRight`.

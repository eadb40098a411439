# A wrong server clock can stop publishing, or overrule the right one

**Open.** It comes from [the design of feed time](../feed-time.md). Nothing was tried for 0.4.0. Each part needs servers without NTP.

| Part | Cause | Strict expected failure |
|---|---|---|
| All servers restart, and one clock is newly wrong. Publishing is refused until it is set, or its server is stopped. | One slow clock beside two right ones looks like one right clock beside two fast ones. A feed that is ahead can give wrong answers, so the servers take the earliest time and refuse. | `FeedClock.AFlatBatteryAtARestartOfAllStopsNoPublishing` |
| Two servers with clocks ahead run a feed for over 2 minutes, and the right one joins. It is ignored, and batches commit by the wrong time. | A late joiner is excused, so that a replacement with a flat battery cannot stop the feed. | `FeedClock.TheOnlyRightClockIsHeardWhenItJoinsASettledFeed` |
| After a clock steps back, a call to a hung peer may outlast its deadline, and delay that server's publishers. | gRPC's timers seem to use the wall clock. | None. It was inferred from a channel that did not reconnect, and has never been seen. |

The first two pull against each other, since the same readings can come from either. The first test has evidence that is not
used yet: the wrong clock is earlier than a stamp that all three had agreed with. The second has none, so mending it means
refusing to publish whenever a joiner's clock is behind.

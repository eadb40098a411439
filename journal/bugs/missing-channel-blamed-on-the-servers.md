# A channel that has left the air is blamed on the servers (open)

**How it shows.** A restore takes away the only channel that a terminal hears. The terminal is stale, which is right, but says that the servers have stopped or the link is down.

**Cause.** A terminal drops other channels' packets unread, and on a multicast line never gets them. So it sees only silence.

**No fix was tried.** `Channels.OneThatLeavesTheAirWhileOthersGoOnIsNotBlamedOnTheServersOrTheLink` is a strict expected failure. It takes the channel off the line, and makes no restore.

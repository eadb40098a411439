# A terminal with a fast clock is stale until somebody sets it (open)

**Found** while [feed time](../feed-time.md) was designed. A terminal whose clock is fast starts while the feed is ahead by over half as much.

**Cause.** It takes the feed's lead for a sign that its own clock was set, and drops its correction. When the feed is set back, it is
ahead by more than an answer may be old.

**Why it cannot be mended safely.** Take a saved correction of -30 s, and two histories.

| | The terminal's clock | The feed | The link |
|---|---|---|---|
| This bug | Still 30 s fast | 20 s ahead, then set back by 20 s | On time |
| Its twin | Was set while it was off | 20 s ahead, then set back by 20 s | 30 s late |

In both, stamps arrive 10 s behind the wall clock, and 30 s behind it after the set-back. The terminal's files and packets are the same.
An answer is right in the first, and 30 s old in the second, where the servers' clocks are right by then and P4 forbids it. So it stays
stale, and says that its clock may need setting. A synchronised clock has no correction, and never meets this.

**Test.** `TerminalClock.AnswersAgainOnceAFeedThatWasAheadWithItIsSetBack`, an expected failure.

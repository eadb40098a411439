# A terminal with a fast clock is stale until somebody sets it (open)

**Found** while [feed time](../feed-time.md) was designed. A terminal whose clock is fast starts while the feed is ahead by over half as much.

**Cause.** It takes the feed's lead for a sign that its own clock was set, and drops its correction. When the feed is set back, it is
ahead by more than an answer may be old.

**Why it is open.** From then on its packets are those of a right clock behind a late link, where P4 forbids an answer. Restoring the
dropped correction at a set-back would hide such a link from a clock that really had been set. No change was built.

**Test.** `TerminalClock.AnswersAgainOnceAFeedThatWasAheadWithItIsSetBack`, an expected failure.

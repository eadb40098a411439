# The Python publisher's `close()` dropped what a callback had sent

**Found by** a model tester.

**How it showed.** `close()` returned normally, and up to 12 of 20 batches that callbacks had sent were not in the feed.

**Cause.** It waited only for the numbers that existed when it was called.

**Fix.** It waits until no batch is unanswered. From its start, a `send` on another thread raises `PublisherStopped`.

**Cost.** A callback that always sends again keeps `close()` waiting.

**Test.** `test_close_waits_for_what_callbacks_send`.

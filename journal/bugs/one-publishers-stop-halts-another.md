# One Python publisher's stop dropped the batches of another

**Found by** a model tester, on real processes.

**How it showed.** Inside the `with` block of a sound publisher, a call on another raised `PublisherStopped`. Of the
sound one's 4,000 sent batches, 1,233 were applied. With another exception all were. None of the dropped ones had been
acknowledged, and only their futures told of it.

**Cause.** `Publisher.__exit__` halts without a flush for any `PublisherStopped`, whichever publisher raised it.

**Fix.** It skips the flush only if this very publisher has stopped, or in a forked child. Leaving the block then waits for the batches, as with any other exception.

**Test.** `test_one_publishers_stop_drops_no_batch_of_another`.

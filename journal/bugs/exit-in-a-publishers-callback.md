# An exit in a callback hung a Python publisher

**Found by** a model tester, on real processes.

**How it showed.** A future's callback called `sys.exit` when its batch was refused. `close` had not returned after 8 s,
with a `timeout` of 2 s. When the callback raised an ordinary exception, `close` raised the refusal.

**Cause.** `Publisher._run_loop` catches only `Exception`. `SystemExit` ends the thread without marking the publisher as
stopped or waking its callers, so `send` goes on taking batches that nothing sends.

**Fix.** Whatever ends the thread stops the publisher, so its callers and its other batches get `PublisherStopped`. It costs nothing.

**Test.** `test_an_exit_in_a_callback_does_not_hang_its_publisher`.

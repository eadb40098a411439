# A refused `reunite` left the feed stopped

**Found by** a model tester, on real processes.

**How it showed.** A returning server had a full disk. The command said that nothing had been changed, and advised `--confirm-off`, but the survivors took no write afterwards.

**Cause.** The command must stop the log before it knows the last state, and nothing could undo that stop. Every later refusal had a restore's words.

**Fix.** Each disk's room is checked before the stop. After any failure before the first order, of `survive` too, the survivors start their log again, and the command says that the feed was stopped meanwhile.
A server that has an order does not resume, and one that has resumed takes no order that rests on its stop, so a second command loses no write.

The first fix undid only refusals of `reunite`. A model tester still stopped the feed with a full temporary folder, a returning server that crashed, and a refused `survive`.

**Tests.** `test_a_refused_reunion_leaves_the_feed_running` and `test_a_refused_survive_leaves_its_server_waiting_for_the_others`.

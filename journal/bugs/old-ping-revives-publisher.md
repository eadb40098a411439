# A PING that had waited revived a dead publisher

**Found by** a model tester, on real processes.

**How it showed.** A publisher sent a paused standby one `PING` and hung. When the standby resumed 10 s later, answers
stopped naming the publisher as silent for a whole deadline. A paused broadcaster did the same with a forwarded write that
had waited in its socket.

**Cause.** A `PING` or a write was dated when the server came to it, and again when the broadcaster got the write.

**Fix.** The connection asks the kernel when it last got data (`TCP_INFO`), and that dates both. A forwarded request says when, by
the feed clock, its origin took its last batch, and the broadcaster dates the sign of life by that. Ignoring the input of a server that finds itself out of touch would not do,
since it answers the `PING` before it finds that.

If a whole machine is paused, its kernel gets the bytes only when it resumes. So once a server has been out of touch, a ping counts only after
a round trip on its connection (`Access.NorIsOneThatWaitedOutsideAPausedMachine`). No real machine was paused.
A model tester found that this dropped an idle connection's next ping however late it came, and so named a live publisher, in 3 of 3 runs. The doubt now lasts only while TCP may
still be sending again: about as long as the lapse did, and 2 minutes at most (`ButOneThatComesTooLongAfterThePauseToHaveWaitedIs`). Within that time it costs a live publisher one ping.

A ping that had waited out a pause of 27 s still counted in 5 of 8 runs. The broadcaster now passes over any that reached a server's machine over 1 s before it came, wherever it waited
(`ForwardedPing.IsNoSignOfLifeIfItHasWaitedAtItsServer`).

**What is left.** A write, or a ping that the network held up on its way to a server that stayed in touch, is byte for byte a new one.
`Access.APingThatTheNetworkHeldUpIsNotOffered` is its expected failure, and `Access.OneThatIsSentJustAfterItsServersPauseIs` that of the ping which a pause costs.

**Cost.** One more system call for each read from a connection.

**Tests.** `Access.APingOrAWriteIsASignOfLifeFromWhenItArrived`,
`InflightBatchesTest.ARequestThatWaitedIsASignOfLifeFromWhenItsBatchWasTaken`, and the paused server in
`tests/end_to_end/test_old_views.py`.

**Later.** [Signs of life are now dated by the last reply](../old-answers.md).

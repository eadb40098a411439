# `COMMITTED` was sent before the batch had aired

**Found by** a model tester, who read the code. Another showed it on real processes.

**How it showed.** A repeat whose receipt was gone got `-COMMITTED` as soon as its own version had committed. The manual tells its publisher
to go on, as after an acknowledgement. Yet the first try might be unheard, or in a report that had been given up.

**Cause.** The origin took that reply for a refusal, and refusals do not wait for the air.

**Fix.** It waits as an acknowledgement does. Its first version is unknown, so it also waits until every report that was given up has aired
again with its pages. Until then the connection is closed, as for any unknown outcome.

**Cost.** That reply takes as long as an acknowledgement.

**Test.** `InflightBatchesTest.ARepeatIsCalledCommittedOnlyOnceItsBatchHasAired`.

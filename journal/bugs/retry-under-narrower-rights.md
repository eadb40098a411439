# A committed number was called refused, and the next batch was lost

**Found by** a model tester, in 3 of 3 runs.

**How it showed.** Batch 1 committed, and its reply was lost. The operator then narrowed the publisher's rights, so the retry got `NOPERM` and `EXECABORT`, which mean that nothing changed.
The publisher gave number 1 to its next batch. That was acknowledged with the old receipt, and never applied.

**Cause.** Three places refused a batch for good before anybody had looked its number up: the connection as it queued a command, the connection when rights changed, and the broadcaster's gate.

**Fix.** One rule, in `BatchGate::check`: a lasting refusal of a number that has committed becomes its first reply. It becomes `COMMITTED` if the batch reads, or if a queued command has had an error, after which stock clients take no first reply.
A server that refuses a numbered batch itself, for whatever cause, sends it to the broadcaster as spoilt, and
gives its own error only if the number is free.

**What failed on the way.** The first fix always gave `COMMITTED`. The tester's publisher, written for 0.3.0, took that for a refusal and still lost its next batch.
Another model tester broke the second twice. While only one server had the narrower rights, a first try that was held up at another committed after the retry's `NOPERM`, in 5 of 6 runs. A spoilt batch now gets `TRYAGAIN` until its
server's rights are the committed ones, which refuse the first try too. And a spoilt repeat that had waited while publishing was closed got an empty array. It gets `TRYAGAIN`.

**Cost.** A bad numbered batch takes a version to be refused, and gets `TRYAGAIN` while there is no broadcaster. `NOPERM` for a command after `KESTREL.BATCH` now comes at `EXEC`. One flag is added to forwarded batches.

**The mirror case.** A third model tester showed, in 4 of 5 runs, that rights can widen while the first try is held up, after the retry has had `NOPERM`. The gate cannot tell that try from a new one, so it commits.
The next batch under that number is now refused: see [other commands under a used number](other-commands-under-a-used-number.md).

**Tests.** `test_a_retry_under_narrower_rights_is_told_that_its_number_has_committed`, which failed without the fix, and `BatchGateTest.ANumberThatHasCommittedIsNeverCalledRefused`.

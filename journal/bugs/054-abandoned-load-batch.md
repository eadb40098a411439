# A finished load committed again later

**Found by** a model tester, on real processes.

**How it showed.** A load's one batch timed out at a paused server. The loader went on in parts and exited 0. The server
resumed, and committed the batch over a newer price.

**Cause.** The parts went under a new name, so number 1 of the first name was still free.

**Fix.** Before the loader leaves a first batch, for any refusal, it commits an empty batch under the same name and
number. Either that or an earlier try commits, and no other can. If an earlier try did, it has taken the load's turn, so
the parts are refused and the file is compared again.

**Cost.** One more version before a load goes in parts or reports a refusal. A loader that runs out of patience cannot
withdraw its batch, and exits 1.

**Tests.** `test_a_batch_that_a_load_gave_up_cannot_commit_later` passes without the fix too, since the parts have taken the load's turn
by then. The empty batch is the only defence when a load ends with a refusal:
`test_an_earlier_try_of_a_load_that_was_refused_cannot_commit_later`.

# A sequence numbered from 0 lost its first batch

**Found by** a model tester, with no fault.

**How it showed.** Batch 0 was refused, and batch 1, pipelined behind it, committed. The retry of batch 0 was then "too old
to repeat", which is the reply for a batch that did commit.

**Cause.** A sequence may start at 0 or 1, so the broadcaster took 1 for the first. It may never see the 0: an `EXECABORT`
ends at the server that parsed it. And every number up to the last counted as committed.

**Fix.** A connection remembers the names for which it has been sent a 0, whatever became of that batch, and marks their
number 1. A marked batch cannot start a series. The table of receipts also keeps each series' first number, so a 0 that
comes too late, which now takes two connections, is told that it was not applied. Forbidding 0 or 1 as a start would have
been simpler, but would break programs that follow the manual.

**What is left.** If number 1 comes first on a connection that has sent no 0, it starts the sequence, and 0 can never commit.
Its publisher is told so. Nothing in that batch says where its sequence began, so only forbidding one of the two starts would
mend it. `test_a_sequence_from_zero_survives_a_change_of_connection` is a strict expected failure.

**Cost.** The server's state in a checkpoint is format 3. A connection holds up to 128 KiB of hashes.

**Tests.** `Publishing.NumberOneSaysWhetherItsConnectionHasSentAZero`,
`SequencerTest.NumberOneWaitsForAZeroThatItsConnectionHasSent` and `WithoutItsReceiptANumberIsCalledCommittedOnlyIfItWas`.

**After an upgrade.** A model tester found that a number 0 which 0.3.0 had committed, and whose receipt was gone, was told that
it was not applied. Older tables do not say whether a name began at 0 or 1, so the refusal now names both possibilities.

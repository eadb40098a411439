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
Its publisher is told so. `test_a_sequence_from_zero_survives_a_change_of_connection` is a strict expected failure.

**Why that cannot be mended.** When that 1 arrives, the servers have seen just what they would see of a publisher that starts at 1,
whose batch must commit. A 0 that comes afterwards can only be refused, or applied out of order.

| Other way | Why it fails |
|---|---|
| Apply the late 0. | It silently undoes what 1 wrote. A refusal loses nothing that was acknowledged. |
| Apply it if it shares no key with the later ones. | Terminals have already seen 1 without 0, and each name would need its keys in checkpoints. |
| Hold every first 1 for a while. | The 0 can be later than any wait, and a `TRYAGAIN` to a 1 would never end for those who start there. |
| Forbid one of the two starts. | It breaks programs that follow the manual. |

**Cost.** The server's state in a checkpoint is format 3. A connection holds up to 128 KiB of hashes.

**Tests.** `Publishing.NumberOneSaysWhetherItsConnectionHasSentAZero`,
`SequencerTest.NumberOneWaitsForAZeroThatItsConnectionHasSent` and `WithoutItsReceiptANumberIsCalledCommittedOnlyIfItWas`.

**After an upgrade.** A model tester found that a number 0 which 0.3.0 had committed, and whose receipt was gone, was told that
it was not applied. Older tables do not say whether a name began at 0 or 1, so the refusal now names both possibilities.

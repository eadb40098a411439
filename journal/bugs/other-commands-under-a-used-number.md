# Other commands under a used number were acknowledged, and never applied

**Found by** a model tester, in 4 of 5 runs.

**How it showed.** One try of batch 1 was held up, its retry got `NOPERM`, the publisher's rights widened, and the first try committed. The publisher gave number 1 to its next batch, which got the old receipt.
A restarted publisher that used its name again, and two processes under one name, lost writes in the same way with no fault.
Another model tester found two more ways for a retry to be refused while its first try waited in a paused server. The retry came under a new credential with narrower rights, which only one server had (lost in 8 of 10 tries).
Or it made a record too long, which another publisher then shortened (8 of 12). With the digest, 0 of 5 and 0 of 6 were lost.

**Cause.** A repeat was known by its name and number alone.

**Fix.** A connection digests the words of each `MULTI`, before anything is made of them, so the schema, the offset and the rights have no part in it. The digest goes with the batch to the broadcaster,
and with its receipt into the log and checkpoints. Other commands under a number that has committed get `CONFLICT`.

| Also | Why |
|---|---|
| The order of one `HSET`'s fields does not count. | A client that holds them in a hash map may spell each try in another order. |
| A batch carries the digest of the number before it on its connection, and gets `TRYAGAIN` if that one lost its number. | A conflict leaves no hole. The rest of a pipeline would commit first, and then be doubled or undone when the publisher sent it all again. |
| The digests of numbers 0 and 1 outlast their receipts. | A run that reuses the name of a long one would get `COMMITTED`. |
| The error names no later number. | A publisher might take the numbers below it for saved. |
| A spoilt batch under a credential that has yet to commit gets `TRYAGAIN`. | Its rights are not the committed ones, so its refusal says nothing of an earlier try. |
| `kestrel load` takes `CONFLICT` for an answer when it withdraws a batch. | It does so with an empty batch under the same number. |

Two cases remained in 0.5.0, and one rule ends both: a batch that cannot be told from a new one is called committed only if the feed has all its values, and otherwise gets `NORUN`.

| Case | Now | Cost | Test |
|---|---|---|---|
| A number whose receipt was gone got `COMMITTED` whatever its commands. | The digests of 524,288 such batches are kept, and the rule covers older ones. | Up to 4 MiB in memory and in a checkpoint | `Runs.OtherCommandsAreNeverCalledCommittedHoweverOldTheirNumber` |
| Under a name that was chosen before [runs](../runs.md), a restart's batch 2 got the old receipt if it came first. | The rule covers every repeat under such a name. | A true retry ends the name too, if any of its values has been replaced or it has over 4,096 commands. | `Runs.NorDoesOneWhoseSecondBatchComesFirstOnAnotherConnection` |

A [0 that reuses a name](052-sequence-from-zero.md) has no digest to differ from, and needed a rule of its own.

**Cost.** Log entries are format 5, the server's state format 4, and the calls between servers and between supervisors version 5. A numbered batch takes 8 more bytes in the log, in a checkpoint and of the receipts' 32 MiB,
and 16 more when it is forwarded. A connection holds up to 128 KiB more. Each word of a `MULTI` is hashed, and that time was not measured. A publisher that builds a retry from fresh values now gets an error.

**Tests.** `test_runs.py`, `CommandDigestTest.*`, `SequencerTest.OtherCommandsUnderAUsedNumberAreNeverAcknowledged`, `ABatchDoesNotOvertakeOneThatLostItsNumber` and
`ANumberThatAnEarlierTryTookOnceRightsWidenedAcknowledgesNoOtherBatch`, `BatchGateTest.ASpoiltBatchIsNotRefusedForGoodUnderACredentialThatHasYetToCommit`, and the audit's "Exactly once". `test_three_servers_and_a_terminal_upgrade_by_a_full_stop` opens data of each earlier format.

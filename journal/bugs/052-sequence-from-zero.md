# A sequence numbered from 0 lost its first batch

**Superseded by [runs](../runs.md),** which removed the cause, this fix and its tests.

**Found by** a model tester, with no fault.

**How it showed.** Batch 0 was refused, and batch 1, pipelined behind it, committed. The retry of batch 0 was then "too old
to repeat", which is the reply for a batch that did commit.

**Cause.** A sequence may start at 0 or 1, so the broadcaster took 1 for the first. It may never see the 0: an `EXECABORT`
ends at the server that parsed it. And every number up to the last counted as committed.

**Fix.** A connection remembers the names for which it has been sent a 0, whatever became of that batch, and marks their
number 1. A marked batch cannot start a series. The table of receipts also keeps each series' first number, so a 0 that
comes too late, which now takes two connections, is told that it was not applied. Forbidding 0 or 1 as a start would have
been simpler, but would break programs that follow the manual.

**A 1 that comes first on another connection** must commit, since the servers have seen just what they would see of a publisher that starts at 1.
The 0 was then refused for good. Now the broadcaster notes which fields each series has written since its 1 (`LateZeros`), and commits the late 0
without them. The records end as they would have in order. Terminals have seen 1 without 0 meanwhile, as they did before.

| Other way | Why it fails |
|---|---|
| Apply the late 0 whole. | It silently undoes what 1 wrote. |
| Apply it only if it shares no key with the later ones. | The usual 0 is an opening image, and the usual 1 a tick in it. |
| Use the footprints in the log, which every server has. | They do not name the series, and fold fields and keys together. A false match would drop a write unseen. |
| Remember for the whole feed that a 0 was seen. | It misses a 0 that is still on its way, and bars a name whose next user starts at 1. |
| Hold every first 1 for a while. | The 0 can be later than any wait, and a `TRYAGAIN` to a 1 would never end for those who start there. |
| Forbid one of the two starts. | It breaks programs that follow the manual. |

**What is left.** The notes are the broadcaster's own, and bounded. After a takeover, or 65,536 keys, the 0 is refused as before, and its publisher is told
that it was not applied. Carrying the notes over a takeover needs them in every entry and checkpoint, and was not built. A 0 with `KESTREL.LOAD` is refused too, though
no loader sends one. `LateZero.CommitsThoughTheBroadcasterHasChangedSinceNumberOne` is a strict expected failure.

**Which answers say that a number committed.** Only its first reply and `COMMITTED` do, and both need the number to lie between its series' first and last.
Where the feed no longer knows, as for a name that it has forgotten, the refusal names both possibilities.

**Cost.** The server's state in a checkpoint is format 3. A connection holds up to 128 KiB of hashes. The broadcaster's notes take about 30 MB at most by calculation,
and one more lookup for each numbered write while they are kept. That time was not measured.

**Tests.** `LateZero.*`, `test_a_sequence_from_zero_survives_a_change_of_connection`, `Publishing.NumberOneSaysWhetherItsConnectionHasSentAZero`,
`SequencerTest.NumberOneWaitsForAZeroThatItsConnectionHasSent` and `WithoutItsReceiptANumberIsCalledCommittedOnlyIfItWas`.

**After an upgrade.** A model tester found that a number 0 which 0.3.0 had committed, and whose receipt was gone, was told that
it was not applied. Older tables do not say whether a name began at 0 or 1, so the refusal now names both possibilities.

**What the late 0 brought with it.** A model tester found that a second run which used the name again, from 0, was acknowledged with its fields dropped, where it used to be refused.
A late 0 is taken only for a minute. Within that minute it loses fields only if it had reached its server by the time that 1 was decided. It was then sent before any reply to 1, so it may be ordered first,
whoever sent it. One that came later is applied whole if it shares no field with the later numbers, and is otherwise refused as not applied.

That costs availability: a true late 0 which shares a field, and which reached its server after 1 was decided, is refused again, as in 0.3.0. The servers see the same of it as of a second run's 0, so no rule
can commit the one and spare the other, and a refusal loses nothing unseen. The tests are `LateZero.IsNotTakenFromARunThatFollowsAtOnceUnderTheSameName`, `CommitsIfItWasSentBeforeTheReplyToOneOrSharesNoFieldWithIt`
and `test_a_zero_of_a_later_run_is_not_acknowledged_without_its_writes`. The refusal has the strict expected failure `LateZero.CommitsThoughItSharesAFieldAndReachedItsServerAfterOne`.

In 22 of that tester's 3,000 random keys, a record with no value was listed in one order and not in the other. That is still an expected failure, `LateZero.DelistsARecordThatItWouldHaveLeftEmpty`. Whether an `HDEL` delists depends on the record
as it was just then, so the notes would have to hold the later commands in order, and each record as it was before them.

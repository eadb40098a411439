# One legal batch deposed every broadcaster in turn

**Found by** two model testers, on real processes.

**How it showed.** One `DEL` of 57,000 records of 255 fields took over 4 GB and 12 to 16 takeovers. One new key in each
of 9,500 full pages never committed, with 19 or 20 takeovers.

**Cause.** Admission weighed a batch by its own bytes and its air. The work goes by the records that are handled whole.
A batch of few bytes was planned on the engine's thread, where no entry is written meanwhile, and its origin offered it
to each successor.

**Fix.**

- `store::Effort` counts values as the planner handles them, and stops it at a limit. A version of several batches may
  take 250,000, and is halved until it does. A batch that needs more is planned alone on another thread, up to
  2,500,000, and past that gets `ERR ... split it`.
- Any other exception in planning goes the same way, so running out of page numbers or memory rejects one batch.
- An origin offers a batch to at most two broadcasters that fail. It then refuses it, and the publisher decides.

**On the way.** Estimating the work beforehand would have looked up every key twice on the main path. Counting as the
work goes costs an edit of a number nothing. The limit lets the largest `DEL`, of 100,000 keys, through on up to 25 fields.

A model tester then found two faults in the fix. Edits that grow or clear a field copied the whole record each, uncounted,
so 52,000 of them on one record of 255 texts still deposed two broadcasters. They now measure it without a copy. Only
that tester's script shows this, since it is a matter of time alone. And a stream of new keys was halved from the start in
every version, so that over half were refused on a wide schema. The sequencer now remembers what weight last fitted. That stream is still
slower than in 0.3.0: of 45,000 new keys of 255 fields, three runs on a very busy machine refused 12,797, none and 16,026 as
overloaded, and two of 0.3.0 refused none. [That is mended apart](wide-new-keys-refused.md).

**Cost.** Batches past the limit, which sometimes committed before, are rejected. An innocent batch that meets two
failures within its few seconds is refused, where it used to wait.

**Tests.** `BatchEffort.*`, and `InflightBatchesTest.ABatchThatTwoBroadcastersFailedWithIsNotOfferedToAThird`.

# A small watch was refused after others had read its keys whole

Found by a model tester. A watch of one field of 500 keys was refused for good after 371 whole records had been read,
one at a time.

**Cause.** The groups that were wanted of a tracked key only ever grew, and the watch was charged for all of them.

**Fix.** Before any read is refused, and every 2 s while watches are over their allowance, each key is narrowed to the
groups that its open reads want. Narrowing as each read closes was rejected, since a whole record that is read again
soon would then wait for the air again.

**Cost.** One pass over the keys of the open reads at those times.

**Test.** `AnswerSize.ASmallWatchOutlivesReadsOfItsWholeRecords`.

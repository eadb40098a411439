# A key that was deleted long ago came back without its mark

**Found by** a model tester, in the project's own manual.

**How it showed.** Once four million later keys had been deleted, a tick listed a dropped key unmarked, and its total was complete.

**Cause.** The ledger of retired keys has a bound, and forgot the earliest.

**Fix.** Those go to a Bloom filter, which errs only towards a mark. No roll deletes a key that the filter has marked.

**Cost.** Up to 32 MiB in each server and checkpoint, from when the ledger is full. By the filter's formula, a new key that a tick lists is wrongly marked once in 750 times
after 10 million keys have entered it, and once in 12 after 50 million. A file that lists the key clears that mark, and a rebuild empties the filter.

**Test.** `RetiredKeys.ComeBackMarkedHoweverManyFollowThem`.

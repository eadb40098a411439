# A new publisher got the receipts of a forgotten one

**Superseded by [runs](../runs.md),** which removed the cause, this fix and its tests.

**Found by** a model tester, on real servers.

**How it showed.** A publisher was revoked and forgotten. A new one later got its name, and numbered its batches from 1. Of 12 that were acknowledged, 2 were applied.

**Cause.** Receipts are kept by the publisher's name, and nothing dropped them.

**Fix.** They are dropped with the entry that gives the forgotten name to a new credential. The first fix dropped them at the forgetting, which one server's
file decides. Another model tester then undid the removal, and a numbered batch applied twice, in 3 of 3 runs. A third tester found that a publisher that was renamed
to the forgotten name still got them, so a renaming drops them too. Keeping them by credential would have let a batch apply twice when its publisher gets a
new one. The manual had said "credentials" where it meant publishers. It costs nothing.

**Test.** `RetryTable.APublishersSeriesOutlastItsCredentialsButDoNotPassToANewOneOfItsName`.

# A new publisher got the receipts of a forgotten one

**Found by** a model tester, on real servers.

**How it showed.** A publisher was revoked and forgotten. A new one later got its name, and numbered its batches from 1. Of 12 that were acknowledged, 2 were applied.

**Cause.** Receipts are kept by the publisher's name, and nothing dropped them.

**Fix.** They are dropped with the entry that forgets the publisher's last credential. Keeping them by credential would have let a batch apply twice when its publisher gets a
new one. The manual had said "credentials" where it meant publishers. It costs nothing.

**Test.** `RetryTable.APublishersSeriesOutlastItsCredentialsButNotItsBeingForgotten`.

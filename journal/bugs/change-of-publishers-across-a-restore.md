# A change of publishers that spans a restore revives those whom the restore removed

**Found by** a model tester, on real processes.

**Promise.** After a restore only the publishers named in `--publishers` remain, and a revoked credential is never accepted again (docs/operations.md).

**How it showed.** `publisher add` was held up for 4 s in each sync of its credential's file. Meanwhile a restore removed another publisher, whose login was then refused.
Once `add` had succeeded, that publisher's old credential could write again. Release 0.5.0 does the same. If `add` ended first, it stayed removed.

**Cause.** A change offers the whole table under the next revision. A restore changes the table and keeps its revision, so a table that was read before it still fits.

**Fix.** A change carries the table from which it was made, and the broadcaster refuses it if that is not its own.

**Test.** `test_a_change_that_began_before_a_restore_revives_nobody_whom_it_removed`.

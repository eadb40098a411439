# A restore undoes a revocation that commits while it runs

**Found by** a model tester, on real processes.

**Promise.** A revoked credential is never accepted again, and a restore keeps what the running feed knows to be revoked (docs/promises.md, docs/operations.md).

**How it showed.** Three servers held 300,000 records. `publisher rotate` was started 0.3 s or 0.6 s after a `restore` that named that publisher. Both commands
succeeded, and the revoked credential could then write. At 0.9 s and 1.2 s it stayed revoked, as it did when the rotation came first. With the restore held up
at its list of seats it showed every time, in 0.5.0 too. The new credential was refused, and its file had replaced the old one's.

**Cause.** `Restoration::settle` asks the feed once for its publishers, seats and channels. The feed goes on taking changes while the restored state is
written and sent to every server, and nothing compares them again. By reading, `publisher remove`, narrower rights and `seats encrypt` are lost likewise.

**Fix.** Once the state is staged, each server is told to confirm no operator's change for 20 s, and says how far those have come. If one is new, nothing is restored.

**Cost.** Such a restore must be run again, and one that is killed just then holds changes up for 20 s.

**Test.** `test_a_credential_that_is_revoked_during_a_restore_stays_revoked`.

# A restore or a recovery revived a revoked credential

**Found by** a model, reading the project's own records, and for `recover` by a model tester, reading the code.

**How it showed.** A copy of a whole server, made after the backup and before a revocation, was restored, and the revoked
publisher could write again. `recover` checked no credentials at all.

**The cause.** `restore` took a disk that was as late as the backup for current. No disk can tell that.

**The fix.** Both commands refuse to keep any credential until the operator names the good publishers, and revoke the
rest. What the backup or the disk knows to be revoked stays so, even if it is named.

**The cost.** Every restore and recovery of a feed with credentials needs `--publishers`.

**The test.** `test_a_copy_of_a_whole_server_revives_no_credential`.

# A restore left a credential that only the other servers listed

**Found by** a model tester, on real servers.

**How it showed.** A publisher was added after the backup, and deleted only from the file of the server that was restored. `restore --publishers q` said that only `q` stayed
good, but the other went on writing through the other two servers.

**Cause.** The restore could revoke only what the backup or that one bundle knew. To the others the credential was new, and they were a majority.

**Fix.** The restored state says that it refuses strangers. Once the first broadcaster hears a majority, it revokes every credential that they list and the roster lacks. Copying
the disk's whole roster would have mended only the case in which the disk is there.

**Cost.** A new credential must be added after the start, not between the restore and the start.

**Test.** `test_a_restore_revokes_a_credential_that_only_other_servers_list`.

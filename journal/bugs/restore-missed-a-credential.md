# A restore left a credential that only the other servers listed

**Found by** a model tester, on real servers.

**How it showed.** A publisher was added after the backup, and deleted only from the file of the server that was restored. `restore --publishers q` said that only `q` stayed
good, but the other went on writing through the other two servers.

**Cause.** The restore could revoke only what the backup or that one bundle knew. To the others the credential was new, and they were a majority.

**Fix.** The restored state says that it refuses strangers. Once the first broadcaster hears a majority, it revokes every credential that they list and the roster lacks. Copying
the disk's whole roster would have mended only the case in which the disk is there.

**Cost.** A new credential must be added after the start, not between the restore and the start.

**Test.** `test_a_restore_revokes_a_credential_that_only_other_servers_list`.

## A server that joined late

**Found by** a model tester as a lead, and then shown on real servers.

**How it showed.** The restored feed went on without s3, whose settings alone listed a credential that had been revoked after the backup. When s3 returned, the credential
logged in there, and was not revoked. One more server with those settings would have made a majority for it.

**Cause.** The refusal of strangers ended with the first majority.

**Fix.** It lasts until one broadcaster has heard every server. Each server's settings are held to the restore when that broadcaster first hears it, so a credential that is added
by SIGHUP meanwhile is admitted as usual.

**Cost.** While a server stays away, a takeover or a restart of all also revokes a listed credential that has yet to be admitted. The log says so.
That locked publishers out, and [the rule has changed since](change-of-credential-after-a-restore.md).

**Test.** `test_a_restore_revokes_a_credential_that_only_a_late_server_lists`.

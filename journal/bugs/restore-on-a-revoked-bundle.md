# A server that was restored with a revoked certificate said "two histories"

**Found by** a model tester, on real processes. It came with the change by which revocations travel in backups.

**How it showed.** A server was given a new certificate, by a move or by a removal and an addition at the same address. Then all machines were lost,
and the backup was restored on the offline copies of the first bundles. With one such server of five, the restore reported success and that server never
joined. With two of three, it failed after two minutes and the feed never started. Each said "two histories", and its advice did not help.

**Cause.** The restore checked only the certificate of the bundle that ran it. A revoked caller gets a status with no lineage, and the disk rule took that for another history.

**Fix.** Each status now gives the server's own serial, and says whether the asker is refused. `restore`, `recover`, `survive` and `reunite` check every
server that answers against all the revocations that they can find, before they change anything, and name the servers and `kestrel certify`.
A server that was off meanwhile gives the same cause and cure, and does not try to join through one that refuses it. Letting it join was not tried, since
the revoked copy may be the leaked one.

**Cost.** One revoked server holds up a restore until it is certified, or switched off and named in `--confirm-off`.

**Tests.** `test_a_restore_names_the_servers_whose_certificates_are_revoked` and `test_a_server_says_that_its_certificate_is_revoked` fail without the fix.

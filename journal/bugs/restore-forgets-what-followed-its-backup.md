# After the loss of every disk, a restore forgets what followed its backup

**Found by** reading, while [revocations](removed-server-still-operated.md) and [splits](restore-undoes-split-for-seats.md) were made to outlast a restore. It is open.

**How it shows.** A server is added and removed after a backup, every disk is lost, and the backup is restored. The removed server's certificate then opens etcd's
peer port. If a channel was split off after the backup instead, a seat that has only `rest` reads that channel's keys.

**Cause.** Only the lost disks knew of the change. The command gets the same backup, bundles and list of seats whether or not it happened, so it cannot tell.

**What would close it.** For certificates, each such restore could revoke all but those of the servers that answer. That would shut out every server that is off
and every other offline bundle just when they are needed, so it was not tried. For seats, their list would have to give each channel's prefixes.

**Tests.** `test_a_certificate_that_was_revoked_after_the_backup_stays_revoked` and `test_a_seat_gets_no_key_that_a_split_after_the_backup_took_from_it` are expected failures.

# A rehearsal airs an encrypted feed's records in the clear, without a word

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** Encryption "cannot be undone", and a restore that leaves the air clear says so (docs/seats.md). The rehearsal is another feed, so this
lies at the edge of that promise.

**How it showed.** The manual's two commands for a rehearsal are run on a backup of an encrypted feed. As written they air on loopback, so the records
leave the machine only if the rehearsal is given a real link. A terminal with no seat read the backup's records in 3 of 3 runs, and the restore said
nothing of clear air. A rehearsal feed that was created with `--encrypted` gave it nothing.

**Cause**, from reading the code. `read_backup_for_rehearsal` (src/tools/admin/backup.cpp) erases the seats, so `restore_seats` never learns that the
backup was encrypted.

**Fix.** The backup of an encrypted feed is refused in a clear rehearsal feed, unless the operator adds `--clear-air`.

**Test.** `test_a_rehearsal_of_an_encrypted_backup_speaks_of_its_encryption`.

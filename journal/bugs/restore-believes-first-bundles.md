# A restore on the first bundles airs an encrypted feed in the clear

**Found by** a model tester. 0.5.0 has it too.

**How it showed.** A feed was backed up, encrypted, and lost every disk. After a restore, a terminal with no seat read new writes:
in 2 of 2 runs on a bundle beside an outdated `root.key`, and in 3 of 3 with `--key-serial` on bundles that had been started with
their first `data`. Nothing spoke of clear air.

**Cause.** A restore believed a `root.key` beside its bundle, and any feed that ran. A rebuild had its own rules. Both took the
absence of credentials beside that file for an open feed. Restarted first bundles also had the later lineage, so their publishers won.

**Fix.** No file's place counts as evidence. The committed state keeps the stamp of the feed's first entry, and a running feed is
believed only if it has the backup's. Otherwise clear air takes `--clear-air`, an open feed `--no-login`, and the encryption of a
feed that may be only prepared `--encrypted`. A rebuild now goes through `settle_authority`, with any disks beside `root.key`.

**Cost.** Every recovery, `survive` and rebuild of a clear feed needs a further option, and so does a restore unless the feed runs.

**What no command can know.** Take two feeds with one backup, of which one then withdraws a right, removes a server, splits a channel
or uses a seat's number. Once both have lost every disk, a restore sees the same bytes. To refuse both would leave no way to restore,
so it asks the operator, and a wrong answer stands. The same holds if every server was started from an old copy of its disk.

**Tests.** `test_a_restore_on_the_first_bundle_asks_about_encryption`, `test_a_first_bundle_that_is_started_again_takes_no_publisher_back`,
`test_a_rebuild_is_clear_and_open_only_on_the_operators_word` and `test_a_rebuild_learns_from_the_disks_beside_an_outdated_root_key`.

# A restore gives a forgotten publisher's loads and sources to its namesake

**Found by** a model tester, on real processes.

**Promise.** A publisher with limited rights clears only its own loads, and changes only the sources that it declared (docs/loading.md).

**How it showed.** A backup was taken while `fx` had an unfinished load. That publisher was removed and forgotten, and a new one with other prefixes took its name.
After the backup was restored, the new one cleared the load, so answers no longer warned of it. With a backup of 0.5.0 it also retired the old one's source,
which it could not do before the restore.

**Cause.** An unfinished load knows its publisher by name, and so does a source of 0.5.0. `add_forgotten` renames the earlier publisher only in the table of publishers.

**Fix.** A restore finds each owner's id in the backup's own table, and gives each load that publisher's present name. That costs nothing.

**Test.** `test_a_restore_gives_no_load_to_a_namesake_of_its_publisher`.

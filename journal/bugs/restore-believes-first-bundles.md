# A restore on the first bundles airs an encrypted feed in the clear

**Found by** a model tester. 0.5.0 has it too. It is open.

**How it showed.** A feed was backed up, encrypted, and lost every disk. After a restore, a terminal with no seat read new writes:
in 2 of 2 runs on a bundle beside an outdated `root.key`, and in 3 of 3 with `--key-serial` on bundles that had been started with
their first `data`. Nothing spoke of clear air.

**Cause.** A restore believes a `root.key` beside its bundle, and any feed that runs.

**Why it is open.** A bundle that has lost its `data` looks like one that never served, and a first state that has started looks
like the feed. Demanding `--clear-air` at every restore of a clear feed would close both. Time ran out before we tried that.
For now the command and its `--dry-run` say that the air is clear.

**Test.** `test_a_restore_on_the_first_bundle_asks_about_encryption` is an expected failure for both.

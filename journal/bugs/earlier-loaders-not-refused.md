# Earlier loaders deleted others' keys on today's servers

**Found by** a model tester, on real processes.

**How it showed.** A roll of 0.1.0 or 0.2.0 deleted a key that was listed over RESP, with status 0. The keys that it listed never expired, and nor did those of a
roll of 0.3.0 that was under way at the upgrade.

**Cause.** The servers [knew an old loader](loader-of-another-release.md) only by its request for the ledger. These had made none, or had made it before.

**Fix.** Every earlier loader names its batches `load-` and 16 hexadecimal digits. The servers refuse that name with the advice to upgrade, and today's loader has another.

**Cost.** An old loader's plain load is refused too, and so is a program that happens to use such a name. A roll that the upgrade interrupts must be run again.

**Test.** `test_no_batch_of_an_earlier_releases_loader_commits`.

# A given-up restore of another site's backup won at the next start of all

**Found by** a model tester, on real servers. It came with [the later fixes to starts](starts-after-the-first-fixes.md).

**How it showed.** One server was restored from a standby site's backup, stayed off, and was given up with `replace`. At the next start of all, the feed was healthy with 0 of 10 acknowledged writes.

**Cause.** A log that ends before the restored state was taken to have nothing to lose. That compared the lineages of two histories.

**Fix.** Only `recover`, whose state is that disk's own, names a lineage to compare with.

**Cost.** After a restore, the servers ask which history to keep even if the log that went on without that server is older than the backup.

**Later.** The same happened if `recover` was run twice, or with three of five voting. [One rule](old-permit-outranked-later-updates.md) took the place of this fix.

**Test.** `test_a_given_up_restore_of_a_later_sites_backup_does_not_win`.

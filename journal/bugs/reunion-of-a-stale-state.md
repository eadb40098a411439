# `reunite` took a stale state for whole

**Found by** a model tester, on real processes.

**How it showed.** With no `survive` before it, `reunite` put an encrypted feed on air in the clear. Beside a survivor's empty disk it revived a seat. Both dropped writes without a warning.

**Cause.** Any empty disk of a feed that had once been restored passed for the rest of an interrupted reunion. And nothing looked for lost logs at the surviving site.

**Fix.** A reunion counts as interrupted only while this server holds its permit, or a majority hold its history. If a survivor has no sound log and the log does not run, the command warns and asks what `survive` asks.

**Left.** By reading, an unspent permit still passes for an interrupted reunion if the others began its log and then lost their disks.

**Tests.** `test_a_feed_that_was_once_restored_is_not_reunited_without_a_survival` and `test_a_reunion_beside_a_survivors_empty_disk_asks_who_may_publish`.

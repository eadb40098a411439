# `reunite` took a stale state for whole

**Found by** a model tester, on real processes.

**How it showed.** With no `survive` before it, `reunite` put an encrypted feed on air in the clear. Beside a survivor's empty disk it revived a seat. Both dropped writes without a warning.

**Cause.** Any empty disk of a feed that had once been restored passed for the rest of an interrupted reunion. And nothing looked for lost logs at the surviving site.

**Fix.** A reunion counts as interrupted only while this server holds its permit, or a majority hold its history. If a survivor has no sound log and the log does not run, the command warns and asks what `survive` asks.

**An unspent permit.** It still passed for an interrupted reunion if the others had begun its log and then lost their disks. A model found that by reading, and a test then showed it:
`reunite` went on from a rebuilt feed's first state, with no warning. The command now warns and asks if this server's permit or log was begun for both sites, and a majority have no sound log.
The case of such a log is by reading, and has no test.

A model tester then passed that guard with one empty disk and one that had its earlier history back, and lost 46 to 48 acknowledged writes with no warning. A log of an earlier history now counts as none.
The tester's script and `test_nor_is_one_beside_an_empty_disk_and_an_earlier_history` show it. No tester has tried this change.

**Cost.** A reunion that was interrupted after the survivor took its order looks the same, if the other disks are empty or hold their earlier history. Its second run then takes the options of `survive`.

**Tests.** `test_a_feed_that_was_once_restored_is_not_reunited_without_a_survival`, `test_a_reunion_beside_a_survivors_empty_disk_asks_who_may_publish` and
`test_a_reunion_from_a_permit_that_the_others_may_have_spent_is_not_taken_for_whole`.

# `reunite` and a restore left added servers out

**Found by** a model tester, in 0.5.0.

**How it showed.** Site B had been added to three servers at A. After `survive` and `reunite` only A voted, and the feed was
healthy. A second loss of A cost 20 of 20 acknowledged writes. A restore on emptied disks forgot added servers likewise.

**Cause.** The list of servers was in neither the order nor the backup, so emptied servers went by their first settings.

**Fix.** The command takes the latest list of any server that answers, or the backup's if that is later, has this server, and the
feed is not running. The order carries it, and each server stores it before its permit. A later list that turns up afterwards
makes the feed unhealthy.

**Cost.** Checkpoints have format 4, which 0.5.0 cannot read.

**Left.** Backups of earlier releases have no list. A feed that has overlooked a server takes writes until the operator restores
it again.

**Test.** `test_a_reunion_keeps_a_site_that_the_emptied_servers_settings_lack`, `test_a_backup_knows_of_an_added_server` and
`test_a_feed_is_not_healthy_without_a_server_that_its_restore_overlooked`. What is left is shown by the expected failure
`test_a_feed_takes_no_write_once_a_server_that_its_restore_overlooked_answers`.

# `data/discarded` appeared with no restore, and came back once removed

**Found by** a model tester, on real servers.

**How it showed.** An upgrade of a lone 0.3.0 server made the folder and warned at every start. After a restore, a removed folder was made again at each start, with old checkpoints and no log.

**Cause.** Every start took any checkpoint below the log's origin for a discard, and such checkpoints stay until they are pruned.

**Fix.** A start discards nothing if the disk has no permit, no log of another site, and a checkpoint that the log continues. Asking only for another site's log
would be simpler, but would keep nothing of a disk that has lost its log.

**Cost.** A server that restarts before it has any checkpoint of the new site makes the copy again.

**Tests.** `test_discards_that_were_removed_do_not_come_back`, and `test_a_restore_keeps_the_checkpoints_of_a_disk_that_has_lost_its_log` for what must still be kept.

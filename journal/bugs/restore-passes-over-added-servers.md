# A restore on an emptied server passed over servers that were added

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** A restore "sends the backup to every server that answers", and may be run on a stopped server (docs/operations.md).

**How it showed.** Three servers become five by `server add`. s3 stops and loses its disk, and a restore is run there while the other four run. Only
s1 and s2 took the backup. The command failed after two minutes, and the feed stayed stopped with "two histories", in 2 of 2 runs. With s3's disk
kept, the feed went on.

**Cause**, from reading the code. `Restoration` (src/tools/admin/restore.cpp) took the servers from its own settings and `data/servers`, and ignored
the later list in the answers that it got. `ServerChange` follows that list.

**Fix.** `Restoration::ask_servers` follows the latest list that any answer has. The same case then passed, in one run.

**Left.** If every disk that the restore reaches is empty and the backup is older than the addition, nothing names the added servers. No cure was built.
The command could only ask the operator to vouch for the list, at every restore on empty disks. `test_a_restore_on_the_only_disk_counts_the_servers_that_were_added_after_its_backup` is an expected failure.

**Test.** `test_a_restore_on_an_empty_disk_counts_the_added_servers` fails without that.

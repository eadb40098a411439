# After a restore on a server with little room, the others never started

**Found by** a model tester, on three real servers.

**How it showed.** The restored server had 50 MB free. The others formed a quorum, and waited for a checkpoint that it held.

**The cause.** Checkpoints were fetched only from servers in the log's present lineage. A server that cannot join stays in
the lineage of its checkpoint.

**The fix.** A checkpoint is fetched from any server whose lineage and version the log continues.

**The cost.** None.

**The test.** `test_the_others_start_from_a_restore_on_a_server_with_no_room_for_a_log`.

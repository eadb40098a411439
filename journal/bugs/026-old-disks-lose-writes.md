# Old disks lost acknowledged writes unnoticed

**Found by** a model, reading the project's own records.

**How it showed.** A majority of old disks forked the lineage. Old logs beside a later checkpoint went on from the logs.

**The cause.** A seed kept its lineage, and looked at logs alone.

**The fix.** The fork is [mended](050-old-disks-fork.md). A seed waits for `recover` if any server's checkpoint is later
than the best log, and `recover` then takes that checkpoint. Where no disk that answers holds an update,
[nothing can keep it](../generation-lineages.md#what-survives).

**The tests.** `test_old_logs_do_not_go_on_while_a_checkpoint_holds_later_writes`, and
`test_a_current_disk_beside_old_ones_keeps_every_write_and_receipt` for what held already. With two old disks of three, the feed [now waits](old-copies-lose-writes-unnoticed.md).

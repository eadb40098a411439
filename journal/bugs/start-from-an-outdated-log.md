# Servers started from a log that they knew to be outdated

**Found by** a model, reading the code.

**How it showed.** Every log that answered was from before a lineage that a server had heard on the air, as after old log folders were
put back or the server with the current one was confirmed off. The servers seeded a generation from the best of them, and then refused
to publish. When the current disk came back it joined them, and its log was deleted with the acknowledged updates in it.

**The cause.** What a server had heard was used only to bar it from sending, after the seed. It could not have been used before,
since a later generation of this site looked like another site, under which the servers are meant to start and stand by.

**The fix.** [The air names the site](../lineages-on-air.md), and each supervisor reports the latest lineage that it has heard. Nobody seeds if
that is a later one of the best log's own site, or of any site while a disk goes unread. They wait for the better disk or for `kestrel recover`.

A trim had no condition on the lineage either. One that was planned from the checkpoints of a branch could have reached a log that
had left it. That was never seen, and it now has the condition that appends have.

**The cost.** A copy of a whole site that has aired elsewhere keeps the original from restarting until it is recovered. It could not publish before either.

**The tests.** `test_old_logs_do_not_go_on_once_a_later_lineage_has_been_heard`, `DiskRule.NoLogGoesOnOnceALaterLineageOfItsSiteHasBeenHeard`
and `Damage.AWriterOfAnEarlierLineageTrimsNothing`.

# A full cache gave up the block of reports that was arriving

**Found by** the seeded simulation, and traced by a model tester. A small cache never took in a block whose packets had all come, and
the check of P5 fired. No value was wrong.

**Cause.** A full cache spares only the block that had a packet last. `ShardCollector::add` returned on a repeated packet before it
moved that block to the back. When a second line repeated a packet just after a stray one of another block, the stray block was spared.

**Fix.** Any packet of an open block, repeated or not, makes it the latest.

**Cost.** Repeats keep a block open for longer, within the same bounds on blocks and shards.

**Test.** `KnownFault.AFullCacheTakesABlockWhosePacketsCameTogether`, which was an expected failure.

# A full cache lost every large block of a sender whose tag had been used

**Found by** fresh seeds 40882, 41782 and 43751 of the simulation, as "P5: an answer at version 100 after report 103 was heard".

**How it showed.** After a new lineage, a terminal with a full cache threw away the first packet of each block of several, though the rest followed at once.
It answered at the version before until the next block told it of the gap. No value was wrong. Lost seals were not counted either.

**Cause.** `SealFlow` remembered its newest seal by the sender's tag, which has eight bits, and the seal's number. A new lineage's sender starts its numbers again, and has the
last one's tag once in 256 times. Its unfinished blocks then looked as if a later block had passed them, until its numbers caught up. That takes as long as the last sender had run.

**Fix.** Those numbers belong to one lineage and epoch, and are forgotten with them.

**What failed on the way.** We first suspected the reports that wait for one signature check, but every answer takes those in first.

**Cost.** 16 bytes and one comparison for each flow of seals. It was not timed.

**Test.** `Seals.AreJoinedInAFullCacheAndCountedIfLostThoughAnEarlierLineageWithTheirTagGotFurther`. The three seeds pass.

# A gap went unnoticed when a replay began past awaited rows

**Found by** the simulation, in seeds 8105113 and 8106167 of 10,000 on fcab1f36. A terminal answered at version 94 after it had heard report 99, which breaks P5. No value was wrong for its version.

**Cause.** Rows that a block announces count as missed only once a part beyond that block comes. A sender paused before its last rows had reached the terminal.
Its successor began its replay past them, with parts that the old block had announced too, so nothing showed the gap.

**Fix.** Any part of a report shows that the version before it has been sent, unless it follows rows of its own block.

**What failed.** Taking only a block's first part for that mended the first seed. In the second, the first section was then served from one version too early.

**Cost.** Such a terminal is stale from the replay's first block until repair brings the rows.

**Test.** `KnownFault.AReplayThatBeginsPastAwaitedRowsShowsThatTheyWereMissed`.

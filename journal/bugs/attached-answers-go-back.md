# A new snapshot, and a large watch, went back in an attached program

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a move to a daemon on a later link, a new snapshot gave version 223 after 279, and so did a second `Terminal`. | Pinned answers skipped the program's order, and each object had its own. | A snapshot notes the program's latest version, and begins again until its host has reached that. One by time aborts. A program's objects for one feed and folder share one order. |
| A watch of 50,000 records returned up to 59 ms after a later version had. | It built its records after its check, without the order's lock. | It keeps the lock, as a terminal of the program's own does. |

**Cost.** A program's other answers wait while a large update is built.

**Tests.** `OneAttachment.ANewSnapshotIsNoOlderThanWhatAnEarlierHostGave` and `OneAttachment.NoAnswerPassesOneThatIsStillBeingBuilt`.

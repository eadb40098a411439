# Once deletes had closed a page, a cold scan waited four turns

Found by a model tester. After 400 neighbouring keys had been deleted, the first piece came after 66 s in a cycle of 18
s. The share of pages held never reached 1.

**Cause.** The beacon's count of pages includes closed numbers, so a full cache seemed to lack pages. So did one that
still had a suspect copy of a page that had closed in a gap.

**Fix.** The beacon ends with the count of closed pages if there are any. Readers skip what follows the fields that they
know, so the format's version stays. A cache lacks pages only if it holds fewer than are open.

**Cost.** A byte or two in each beacon.

**Test.** `OwnVersion.AColdScanWaitsOneTurnThoughPagesHaveClosed`.

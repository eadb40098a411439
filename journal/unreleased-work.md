# Work that was left out of 0.6.0

Commit 695f3921 is in the history, and none of its changes came into the tree with it. It holds an archive of past versions, searches, identifiers, price states,
a changeover for desks, a plain index and some speed work, all on top of 0.5.0. Its tests never passed as a whole, and 0.6.0 is for correctness alone.
Its records of bugs in released code are in the known issues.

All but the changeover, the plain index and the speed work [came into 0.7.0](features-in-format-4.md).

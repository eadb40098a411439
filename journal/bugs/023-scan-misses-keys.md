# SCAN could miss keys

**Found by** a model tester, in the project's own notes.

**How it showed.** If the record at a cursor was deleted, and a later key with the same 28 bits of hash took its slot, the
walk went on from that key and missed those between. By chance that is one in 268 million of such refills.

**Cause.** A cursor was a record's id and a short hash of its key. No cursor can name a 128-byte key exactly, since some
clients hold it as a double.

**On the way.** The first fix went on from the lower of the remembered key and the one in the slot. That left a walk that
changed server at just that call. Adding the version to the hash would have made a wrong match likelier.

**Fix.** A cursor is an id and the version at which it was given out. The store notes when it last filled each slot, so a server
resumes only if the slot has held one record ever since. The notes are not saved: a server whose checkpoint is newer than the
cursor starts the walk again, once.

**Cost.** Up to 8 bytes for each record of a page that has had a listing. A walk starts again after a new lineage. The version has
28 bits, so a cursor is good for 77 days. One of another lineage counts from another place, and is believed only if it chances
to fall among the versions since the server loaded its checkpoint.

**What is left.** That chance remains, as the expected failure `Scanner.BelievesNoCursorOfAnotherLineage` shows. A cursor's 53 bits have no room for a lineage, and a walk
that believed only remembered cursors would never end if it changed server at each call.

**Tests.** `Scanner.MissesNoneWhenAKeyWithTheSameHashTakesTheCursorsSlot`, `MissesNoneWhenThatHappensAndTheWalkChangesServer` and
`GoesOnFromAnotherServersCursorOnlyIfItKnowsWhatTheSlotHeld`. `WideHostileFeed` scans across servers under churn.

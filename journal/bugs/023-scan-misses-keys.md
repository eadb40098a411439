# SCAN could miss keys

**Found by** a model tester, in the project's own notes.

**How it showed.** If the record at a cursor was deleted, and a later key with the same 28 bits of hash took its slot, the
walk went on from that key and missed those between. By chance that is one in 268 million of such refills.

**Cause.** A cursor was a record's id and a short hash of its key. No cursor can name a 128-byte key exactly, since some
clients hold it as a double.

**On the way.** The first fix went on from the lower of the remembered key and the one in the slot. That left a walk that
changed server at just that call. Adding the version to the hash would have made a wrong match likelier.
The second made a cursor of an id and 25 bits of the version, counted from a place of each lineage's own. One from before a restore was then
believed whenever it fell among the versions since the server's start, and one that was 18 hours old could be too.

**Fix.** A cursor is an id and a quarter of a second of the feed's time. It names the record that the slot held when that tick began. The store notes when it
last filled each slot, and each server notes the first version of each tick that it has seen begin. So a server resumes only if the slot has held one record ever since.
A history that was lost had other times. A record that is newer than its tick gets a random cursor, which only its own server remembers. Any other starts the walk again.

**Cost.** Up to 8 bytes for each record of a page that has had a listing, and 4.4 MB for 19 hours of ticks, by calculation.

**What is left.** Some clients hold a cursor in 53 bits, so ticks come round after 48 days. Two histories share times only if all the servers' clocks were ahead in the first.
A cursor has no bit to spare for either, and to mix a hash into it would make errors possible in ordinary walks. That was not built. `Scanner.NorOneOfALineageWhoseClocksWereAhead` is the expected failure.

**Tests.** `Scanner.BelievesNoCursorOfAnotherLineage`, `TellsApartTwoRecordsThatHeldOneSlotInOneTick`, `MissesNoneWhenAKeyWithTheSameHashTakesTheCursorsSlot` and
`GoesOnFromAnotherServersCursorOnlyIfItKnowsWhatTheSlotHeld`. `WideHostileFeed` scans across servers under churn.

**Later.** [A cursor is now only what one server remembers](../old-answers.md).

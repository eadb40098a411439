# SCAN could miss keys

**Found by** a model tester, in the project's own notes.

**How it showed.** If the record at a cursor was deleted, and a later key with the same 28 bits of hash took its slot, the
walk went on from that key and missed those between. By chance that is one in 268 million of such refills.

**Cause.** A cursor is a record's id and a short hash of its key, and a match was believed before the key that the server
had remembered.

**Fix, for a walk that stays on one server.** It goes on from the lower of the remembered key and the one in the slot. A
cursor that has been given out for one key is not given for another: the call takes one key more instead.

**Still open, for a walk that changes server at just that call,** or whose cursor is not among the last 16,384. No cursor
can name a 128-byte key exactly, since some clients hold it as a double. A version in place of the hash would be exact, but
the store would have to keep when each slot was filled, in checkpoints too. Without that, a server could only start every
foreign cursor afresh, and a walk through a load balancer would never end.

**Tests.** `Scanner.MissesNoneWhenAKeyWithTheSameHashTakesTheCursorsSlot`. The open part is the expected failure
`Scanner.MissesNoneWhenThatHappensAndTheWalkChangesServer`.

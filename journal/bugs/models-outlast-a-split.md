# After a split, the old channel's models held words of the keys that had left

**Found by** a model tester, as a lead of `delivery`. It was read in the code, and no model was decoded to show it.

**Cause.** A model is replaced only by a better one, so one that had been learned from both sets of keys could air for good.

**Fix.** On a feed with seats, a channel learns all its models anew once it has let go of the last key that a split took, and keeps them whatever they save.
A server cannot tell when another's models were learned, so it does the same when it first broadcasts such a feed.

**Cost.** On an encrypted feed that has ever been split, a takeover can change the models once. Terminals then hold two for a turn. That was not timed.

**Test.** `Models.AreReplacedOnceAfterASplitThoughTheOldOnesDoAsWell`.

# A witness that is cut off with its terminals stops nothing behind a relay

**Found by** a model tester. One fault beyond an answering relay dropped both the air and the witness's status port. Of 89 writes acknowledged
10 to 35 s later, none arrived. The status said only that the witness did not answer. 0.5.0 does the same.

**Cause.** A recent read is demanded only where a witness is the sole evidence. Behind a relay or an unwatched destination, its silence raises no doubt.

**Fix.** Any destination with witnesses `behind` it carries nothing once none of them has read for 3 s.

**Rejected.** A refused connection shows that the way to the witness's machine works, but says nothing of the air.

**Cost.** While the only witness behind the only destination is down, publishing is refused. A second witness there avoids that.

**Tests.** `OneDestination.ThatAnswersLosesOnceItsWitnessFallsSilent` and `ThatNeedsNoEvidenceLosesOnceItsWitnessFallsSilent`.

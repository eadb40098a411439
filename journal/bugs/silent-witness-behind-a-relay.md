# A witness that is cut off with its terminals stops nothing behind a relay

**Open. Found by** a model tester. One fault beyond an answering relay dropped both the air and the witness's status port. Of 89 writes acknowledged
10 to 35 s later, none arrived. The status said only that the witness did not answer. 0.5.0 does the same.

**Cause.** A recent read is demanded only where a witness is the sole evidence. Behind a relay or an unwatched destination, its silence raises no doubt.

**Not fixed.** Time ran out before any attempt. Demanding a recent read there too would stop publishing whenever a lone witness is down.

**Test.** `OneDestination.ThatAnswersLosesOnceItsWitnessFallsSilent` is an expected failure.

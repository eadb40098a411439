# A source belonged to whoever had its publisher's name

**Found by** a model tester.

**How it showed.** A new publisher that was limited to `FX:` retired the source of a forgotten namesake, and an unrelated roll then deleted its 30 `EQ:` keys. A renamed publisher could not change its own source.

**Cause.** The owner was stored by name. A roll also dropped a retired source's unmarked keys with its own publisher's rights.

**Fix.** The owner is the publisher's id. A stored name becomes the id of whoever has it when the state is read. A roll only ends the grace of the keys that a retired source has marked.
Unfinished loads are still owned by name, so their publisher can now be neither renamed nor forgotten.

**Cost.** A retirement that was interrupted must be run again. A source whose publisher was renamed under 0.5.0 has no owner, and one that a namesake had by then stays the namesake's.

**Tests.** `Roll.ASourceIsItsPublishersUnderAnyNameAndNotANamesakes`, `Roll.ARetirementDropsNothingBeyondItsPublishersRightsThroughAnothersRoll` and `Sources.AnOwnerThatWasStoredByNameIsKnownByItsIdFromThenOn`.

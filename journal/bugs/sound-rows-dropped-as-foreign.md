# A terminal dropped sound rows as another feed's

**Found by** the simulation, with seed 7104185.

**How it showed.** A terminal answered two versions behind.

**Cause.** Rows are filtered by the tag of the last foreign seal, which anybody can claim. That tag was spared only if the latest true seal had it, but a true seal may still be held, or be followed by a late one from before a takeover.

**Fix.** Nothing is filtered while a seal is held, nor for either of the last two true senders.

**Test.** `Seals.OfAnotherFeedWithTheSendersTagCostNoRow`.

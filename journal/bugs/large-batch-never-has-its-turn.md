# A large batch never had its turn on a full link

**Found by** a reading of the project's own records, and shown in the simulation.

**How it showed.** Beside five connections that offered twice the link's rate, a batch of half a second of air was refused at every try for 30 s.

**Cause.** Its fair turn comes once each of the others has had as much. It was refused after 1 s, and its next try began again from nothing.

**Fix.** A publisher's next batch of about the same weight keeps the turn for which the refused one had waited. When that turn comes, it may wait up to 3 s for its room.

**Cost.** The others wait while that room gathers, and may be refused.

**Test.** `FullLink.TakesALargerBatchInTheEnd`.

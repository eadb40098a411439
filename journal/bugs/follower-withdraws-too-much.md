# A follower that had lost entries over 32 times withdrew too much

**Found by** the design of positions, and admitted as a known issue in 0.7.0.

**Cause.** A position's text has room for 32 holes, and joins the rest. A follower kept no more than its text. A restore into joined holes then withdrew entries that the tape still had.

**Fix.** A follower keeps 4,096 holes for itself, in at most 200 KB, and joins them only for the text.

**What stays open.** A follower that resumes from a text, or goes back to one, knows only its 32 holes. No bounded text can mend that. The exact counts for all restores together tell which entries
the desk was given, so a position would need a different text for every set of losses. A bare id whose lineage was discarded does not say where that lineage began, and nobody else may know.

**Test.** `TapeFollower.WithdrawsOnlyWhatARestoreTookThoughItHasRunThroughManyLosses`.

# `survive` revived seats, and it and `recover` signed with a retired key

**Found by** a model tester, in 0.5.0.

**How it showed.** A seat that was cut off at the lost site read again, and one that the survivor had never known opened the air
even after the list was applied again. A server that had missed a change of the signing key acknowledged 20 writes that terminals
refused. `reunite` refused a retired key only once it had stopped the feed.

**Cause.** Only `restore` demanded the key's serial, and `survive` neither demanded the seats nor drew new secrets. The key was
checked last.

**Fix.** All four commands go through [one merge](new-history-aired-clear.md), which `survive` and `reunite` try before they stop
the log. Wherever history may be lost it demands the serial and the list, and draws new secrets. It also takes revocations and
rights from every server that answers. `reunite` loses nothing, so it keeps the secrets.

**Cost.** After `survive` every terminal of an encrypted feed waits for its turn, even if nothing was lost.

**Test.** `test_a_state_that_missed_a_change_of_seats_gives_nobody_the_air` and `test_a_refused_reunion_leaves_the_feed_running`.

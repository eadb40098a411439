# A queue in a channel that nobody read held every answer back (partly fixed)

**Found by** a model tester, by reading the promises. Answers from quiet channels stayed up to 5 s behind an acknowledged update.

**Cause.** A terminal waited for every channel's queue, whether or not it was read.

**Fix.** If others have been read in the last minute and this one has not, its queue is waited for only 0.5 s. It then trails the terminal's version, and still counts as live.
A read of it stops the others until it has caught up.

**What failed on the way.** The first form subtracted the quickest transit, which is the greatest duration while every channel has a gap. If a gap closed in that very step, the difference overflowed.
Over a dozen end-to-end tests with channels trapped on it under the sanitizers, and they are its tests.

**What is left.** A terminal that reads the busy channel too still waits for it. If a quiet channel answered at a later version, P3 would bar every read of the busy one for the length of its queue, and
a watch on it would never be live. A terminal that has read nothing for a minute waits too, so its first answer can be as old.

**Cost.** The first read of a channel that has trailed waits for its queue, which is up to 5 s.

**Tests.** `Channels.TheQueueOfOneThatNobodyReadsHoldsUpNoAnswer`. `Channels.NorDoesThatOfOneWhichAnotherReadTouches` is a strict expected failure for what is left.

# A starved sender announced too long a cycle

**Found by** the simulation of 0.5.0, in seed 450: 7.2 s was announced against a real 5.0. No answer was too old.

**Cause.** A page is timed from when its packets are queued. The queue dropped whatever had waited over 300 ms, and a starved sender's pages waited up to 380.
It dropped 102 such packets in that seed. A page that was timed at about 27.5 s became readable only at 30.7 s, so the next wait for it was overstated.

**Fix.** The disks' packets may wait for 1 s. Reports and keys are dropped as before, and nothing leaves without a lease. With that change alone, 0.5.0 passes the seed.

**Cost.** None is known.

**Test.** `SendQueue.OfAStarvedSenderDropsNoPageThatTheCycleHasCounted`.

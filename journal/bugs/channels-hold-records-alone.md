# Watches and `keep` wait for the air across channels (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** Beyond the cache, a watch waited 16 s after a split had moved its keys, and a watch on a prefix 13 s after ten removals
near its channel's end. Reads of a channel under `keep` took 7 to 8 s, as did a standing snapshot's later steps in another channel.

**Cause.** By reading, each channel has its own tracked records, reserve and trails, and nothing carries them to another. `share_memory`
divides the cache without regard to kept pages.

**Fix.** None has been tried.

**Test.** There is none yet.

# A first read of a tiny channel takes several cycles

**Found by** a model tester, in 0.5.0.

**How it showed.** A feed of 4 Mbit/s had one large channel and seven tiny ones. New terminals waited up to 32.5 s for a channel of 20
records, under cycles of at most 7.4 s. With the large channel busy they waited 54 to 72 s, under cycles of at most 13 s.

**Cause.** A stream coded at least 31 packets ahead, which takes 20 s or more to air at a tiny channel's share. So the pages were older than any report
that a new terminal had, and stayed suspect.

**Fix.** A run takes at most 2.5 s of its channel's air, and has at least three packets. In one run of the tester's idle case, the longest of five waits was then 8.1 s, under a cycle of 6.0 s.

**Cost.** Below about ten packets a second, manifests take more of a channel's air.

**Test.** `Bulk.CodesOnlyAFewSecondsAheadOnATinyShareOfTheLink`.

# A first read of a tiny channel takes several cycles (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A feed of 4 Mbit/s had one large channel and seven tiny ones. New terminals waited up to 32.5 s for a channel of 20
records, under cycles of at most 7.4 s. With the large channel busy they waited 54 to 72 s, under cycles of at most 13 s.

**Cause.** It is not proved. The pages arrived in time, but stayed suspect. A stream codes a run of packets ahead, which takes long to air
at a tiny channel's share, so the pages are probably older than any report that the terminal has.

**Fix.** None has been tried.

**Test.** There is none yet.

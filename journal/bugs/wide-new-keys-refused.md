# Pipelined new keys on a wide schema were refused

**Found by** a model tester, on real processes.

**How it showed.** One connection sent 90,000 new keys to a feed of 255 fields, and 70,344 were refused as overloaded.

**Cause.** A server stopped reading at about 100,000 unanswered commands, whatever they cost. A new key costs every field of the
schema, so the broadcaster could not plan so many in the 3 s that a batch may wait there.

**Fix.** Each unanswered write counts for every field, and a server stops reading at a million values. The rest wait in the socket.
The server that reads a write does not know whether its key will be new, so all count alike.

**On the way.** At 2.5 million values, 6,358 were still refused, and at a million none. Each is one run, at a load of over 230 on 32 cores.

**Cost.** With 255 fields, a server has about 4,000 writes under way, and with 20 fields about 50,000.

**Test.** `Publishing.FewerWritesWaitForTheFeedWhereRecordsAreWide`.

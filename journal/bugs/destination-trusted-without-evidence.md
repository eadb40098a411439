# A destination is trusted without evidence

**Found by** a model tester. A router silently dropped the packets of the only destination, which gave no answers. In two runs 31 of 31 and
50 of 50 acknowledged writes never arrived, and the feed was healthy. When the host vanished instead, it was 91 and 76 writes.

**Cause.** A destination counted as working until something objected. Answers were expected only of an address that had given some, which a
rebuild forgot. A lossy relay was trusted again after a restart, after 15 s, or under another address.

**Fix.** Every destination must answer, unless monitors or a witness listen behind it or it is listed in `unwatched`. A relay is
suspect from the start until it has repeated 2 s of some running server's air. Nothing has to be remembered, so `data/relays` is gone.
For an unwatched destination no fix is possible: a sound path and one that drops everything look the same to every server.

**Cost.** A feed with a modulator refuses writes after the upgrade until it has a witness or the setting. A feed that has only relays starts
2 s later, and so does the first turn of a server that knows them by addresses of its own.

**Tests.** `test_a_destination_that_nothing_watches_must_be_declared`, `ARelay.IsSuspectFromTheStartUntilItRepeatsSomeServersAir` and
`ARelay.StaysSuspectHoweverLongAgoItWasLossy`.

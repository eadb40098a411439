# An old permit outranked a history that had gone on

**Found by** model testers, on real servers, in four variants one after another.

**How it showed.** A server was restored or recovered and stayed off. The others acknowledged 10 writes, and at the next start of all the feed was healthy with none of them.
The last two variants were a `recover` that was run twice, and five servers of which three voted. There `replace` said that nothing could be lost, and then failed.

**Cause.** A permit outranked every earlier log unless an exception applied, and each fix added an exception. It did not say what the operator had agreed to lose.

**Fix.** [It now does](../restore-consent.md), and discards nothing else. Each server keeps a copy of what is discarded. `replace` refuses before it promises anything,
and no longer reports success while a voter that it could not take off still counts.

**Found on the way, by reading.** A second try at a restore's first start deleted the old log, since the failed try outranked it. The best log of each site is now kept.

**Cost.** After a restore beside servers that go on acknowledging, the command must be repeated. The copies take room until they are removed.

**Tests.** `RivalSites.NoShortStoryDiscardsWhatWasAcknowledgedAfterItsRestore` and `RivalSites.NorDoesALongOne` search the stories.
`test_overlooked_disks.py` has the variants on real servers, and `LogFolder.KeepsAnotherSitesLogThroughFailedStarts` the failed try.

**Still open.** Servers that run out of the command's reach are judged by clocks. If the command's clock was fast, or theirs slow, and it is set before the start,
a later update is discarded unasked, and only the copy remains. The strict expected failure is `RivalSites.ALaterUpdateIsAskedAboutThoughAClockWasWrongAtTheRestore`.

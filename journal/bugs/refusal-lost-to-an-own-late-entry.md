# A write without a majority went unanswered instead of refused

**Found by** a whole run of the tests. No release has shown it: it came with [airing only what is remembered](../airing-what-is-remembered.md).

**How it showed.** With two of three servers killed, the survivor closed a writer's connection, which means that the outcome is unknown. It should have answered `REFUSED`. Nothing was lost or written.

**Cause.** By reading, an append committed just as the others died, and none of them said that it remembered the version. The broadcaster stood down two seconds later, and then read its own entry from the log.
That looked like a living broadcaster, so the held write was offered to it, and an offered write cannot be refused until the log has moved on.

**Fix.** The forwarder is told that the epoch has ended when a server reads its own entry from the log. Writes that were offered before stay in doubt, since a later entry may hold them.

**Tests.** `InflightBatchesTest.ALateEntryOfAnEndedEpochLeavesHeldBatchesRefusable` covers the forwarder. `test_without_a_majority_writes_and_reads_are_refused` is unchanged, and meets the window only by chance.

| Build | Runs of that test alone | Failures |
|---|---|---|
| 0.7.0 | 18 | 0 |
| Before the fix | 15 | 2 |
| After the fix, on a less busy machine | 40 | 0 |

**Left.** For a second after that entry, the server's status names itself as the broadcaster again.

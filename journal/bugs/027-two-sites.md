# Writes are lost between two sites

**Mended as far as a one-way link allows.** It comes from [the design of sites](../keys-and-sites.md).

| Part | Can it be mended? |
|---|---|
| A site that does not hear the other's air acknowledges updates that terminals ignore. | No. It receives exactly what it would if the other site did not exist, and terminals send nothing. To refuse then is to refuse always. |
| An abandoned lone server starts while the other site is silent, and takes the feed back with its old records. Terminals lose what the other site acknowledged. | Mended. Its new lineage was the wall clock, which outranked the restore. It now counts as three or five servers do, and [terminals never go back to an earlier site](../lineages-on-air.md). |
| A second site has only the last backup. | That needs replication between sites, which is a feature. |

**The cost.** A lone server's disk from before a restore on the same machine counts as an abandoned site too, and needs `kestrel recover`.

**Test.** `test_an_abandoned_lone_server_does_not_take_the_feed_back_from_a_silent_site`, which was a strict expected failure.

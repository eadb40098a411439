# Writes are lost between two sites

**Open.** It comes from [the design of sites](../keys-and-sites.md). Nothing was tried for 0.4.0.

| Part | Can it be mended? |
|---|---|
| A site that does not hear the other's air acknowledges updates that terminals ignore. | No. It receives exactly what it would if the other site did not exist, and terminals send nothing. To refuse then is to refuse always. |
| An abandoned lone server starts while the other site is silent, and takes the feed back with its old records. Terminals lose what the other site acknowledged. | Yes. Its new lineage is the wall clock, which outranks the restore. Three or five servers [stay below a later restore](../generation-lineages.md#which-number), and a lone server could count in the same way. |
| A second site has only the last backup. | That needs replication between sites, which is a feature. |

**Test.** `test_an_abandoned_lone_server_does_not_take_the_feed_back_from_a_silent_site` is a strict expected failure for the second part.

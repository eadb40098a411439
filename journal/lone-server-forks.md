# A lone server's old disk

## The problem

A lone server that started from an old copy of its disk reused version numbers under the same lineage. In 0.1.0 a
listening terminal then answered with one key from each history, which `tests/end_to_end/test_lineages.py` reproduces. Nothing on
the disk can tell a copy from the original, and no other server can be asked.

## Options

| Option | Verdict |
|---|---|
| A flag for a clean stop | A copy has the flag too. |
| Terminals notice a known version with another stamp | It misses a terminal that slept until the new branch had passed its saved cache. |
| The air names its recent ancestry | Caches would survive an ordinary restart, and a cluster of old disks would be covered. It needs new frames, and still needs a way to order the branches. It belongs in the next air format. |
| A new lineage at every start | Chosen. Terminals already drop caches, saved caches and pins for a higher lineage. |

The first start renews the lineage too, because the bundle as `kestrel create` wrote it is also an old copy.

## The cost

From starting the process to being heard, with the `market` records and an almost empty log. Four starts each, on a
32-core AMD EPYC virtual machine at load averages from 27 to 49.

| Records | 0.1.0 | A new lineage at each start |
|---|---|---|
| 40,000 | 0.31 to 0.65 s | 1.45 to 1.71 s |
| 2 million | 0.97 to 1.59 s | 4.72 to 6.30 s |

It listens twice for 0.6 s, and writes the checkpoint and reads it once more. The larger cost is that terminals reload.

## What the first idea missed

- A lineage from the clock would put an abandoned lone server above the site that had replaced it. So it listens first,
  and keeps its old lineage if it hears a higher one. While the other site is silent, that case looks the same as an old
  copy of a disk, and the later start wins.
- With the clock behind the disk, "one more than the disk knows" gives two starts from one copy the same lineage. The
  step is now random. Lineages moved from milliseconds to microseconds so that a step of up to 500,000 stays shorter than a
  start, and restarts cannot outrun the clock. They stay below 2^53, for JSON readers, until the year 2255.
- Reports before a starting checkpoint count as given up, which holds retries back for 160 s. That would have made the
  kept receipts useless after each restart. No terminal waits for a report from before its lineage, so none is given up.

## What is left

The order of the branches rests on the clock. If it is behind a lineage that the disk has forgotten, terminals are stale
and say why, but the server cannot know. Three or five servers have since followed: see
[a lineage for each generation](generation-lineages.md). A lone server now [starts as they do](lineages-on-air.md#the-lone-server).

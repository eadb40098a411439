# Two seeds fail through faults of the simulation (open)

**Found by** fresh seeds, on b167de86. Both still fail there, and both pass on 5948fe3c. Neither cause was mended, so other seeds can show them.

| Seed | How it showed | Cause, by a model developer's trace |
|---|---|---|
| 44343 | "P5: an answer at version 48 after report 49 was heard" | The checker demands every report whose packets came, unless the cache is below its least. That least leaves out sums of seals, and a cache 3 KB above it shed 6 KB of them. |
| 44061 | "P4: an answer 27.455 s old (said to be 0.085)" | A line began to lag by 27 s, and 2.6 s later every server's clock became 32 s fast. No terminal can tell that from fresh air, and the promises leave it out. |

The story starts no new mishap of a terminal during fast clocks, but does not wait for the end of one that has begun.

**No fix was tried.** The first would loosen a check of P5, and the second would change what the existing seeds do. Each needs a second reader. Neither has a scripted test.

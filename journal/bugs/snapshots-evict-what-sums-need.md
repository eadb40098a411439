# Long snapshots lost pages in steady loss, and grew too old

**Found by** the grid. At 5% loss, 8 to 17% of the paused snapshots on a small `brief` aborted once reports had become reversible.

**Cause,** by a trace of two terminals. A snapshot's reports evicted the pages that the sums were still to cover. The decoder keeps sums running where the cache
does not keep their pages, but began only when its probes missed some. The pages lost in between stayed lost, and a second step that needed one waited a further turn.

**Fix.** While snapshots evict pages, the cache tells the decoder how much of them will be left in 24 s, and the sums start running in time.

| `grid brief/steady/loss-5 --scale 0.1 --seconds 40 --reads 100 --terminals 2 --snapshots 60 --slowdown 0` | Seed 1 | 3 | 4 | 5 |
|---|---|---|---|---|
| Aborts before | 6.7% | 3.3% | 0 | 5% |
| Now | 0 | 0 | 0 | 0 |

**Cost.** The running sums take their sixteenth of the cache, and their processor time, about half a minute sooner.

**Test.** `SteadyLoss.CostsNoPageWhileASnapshotsReportsEvictThoseThatSumsCover`.

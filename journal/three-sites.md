# The consolidated feed on five servers at three sites

## What 32 cores showed

    lab/measure/scripts/large_runs.py consolidated OUT --seconds 95 --tail-seconds 32 --skew-ms=100

These are three runs of each commit, in turn, on 32 quiet cores. Three servers, 15 terminals and the bench shared them, and kept about 24 busy on average.
No run broke a promise or refused a write.

| | 0.6.0 | 3fec27ec |
|---|---|---|
| Thousands of updates taken a second, of 1,156 | 737, 790, 688 | All, in each |
| Furthest behind, s | 42, 41, 45 | **8.3, 6.6, 7.0** |
| Takeovers with no fault | 1, 0, 1 | 0, 0, 0 |
| Acknowledgement: median; 99%, s | 3.2, 2.9, 3.4; 5.8, 6.0, 6.3 | 0.20, 0.18, 0.18; 1.8, 1.9, 2.6 |
| 26 reads of new prices, the slowest, s | 0.07, 0.06, 0.10 | **1.6, 3.4, 2.8** |
| 17 of whole records: median; slowest, s | 24, 22, 26; 27, 26, 30 | 20, 28, 16; **unanswered, 47, 46** |
| A server's peak memory, GB | 9.2, 9.3, 9.3 | 9.7, 9.7, 9.7 |
| Mbit/s of pages, outside the burst | 71 to 131 | 78 to 135 |

In the burst, about five of the broadcaster's threads queued for a core at any moment.

## The question

One machine cannot answer these, since its servers, publishers and terminals take each other's cores, and share one disk and one kernel.

1. Do five servers with eight cores and a disk each carry the burst, over links of 1 Gbit/s with round trips of 8, 20 and 25 ms? Is the backlog of 7 s the design's, or the shared machine's?
2. If the broadcaster's site loses power in the burst, how soon do terminals get new versions, and is any acknowledged write lost or any answer mixed?
3. Can the lost servers rejoin under load, one of them with an empty disk, without stopping the others?

The smallest cluster that answers them has eight machines: the five servers, and one each for the publishers, the uplink and five terminals.

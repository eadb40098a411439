# A market of 1 to 1.5 caches lost pages in short fades

**Found by** a model reviewer, in [the tests that 0.5.0 had changed](../changed-tests-0.5.0.md).

**Cause.** Its sums covered only 4 s, because with a longer window a terminal that starts in 10% loss never caught up.

**Fix.** It has the window of other markets again, and a quarter of the pages' air for sums. These are p99 seconds for whole records on `registry`, from one run of 40 reads each.

| At a quarter of the size | Clear | Bursts of 200 ms | 10% loss | 20% loss |
|---|---|---|---|---|
| 4 s, a sixth | 8.5 | 13.2 | 8.9 | Never |
| Long, a sixth | 8.5 | 17.5 | Never | Never |
| Long, a fifth | 9.2 | 18.2 | 9.9, but 66 from power-on | Never |
| Long, a quarter | 9.3 | 10.0 | 10.0 | Never |

So it does not end [reads in heavy loss](010-reads-past-the-fec.md), as the same share over 4 s once did.

**Cost.** At full size, that wait rose from 5.1 to 6.1 s in clear sky, and from 5.3 to 6.9 s at 10% loss. From power-on it rose from 23.1 to 25.7 s.

**Tests.** `Bulk.MendsAsLongAFadeNearTheCacheAsFarBeyondIt` and `Bulk.AReceiverThatIsShortOfTimeLosesNothingNearTheCache`, which were expected failures.

# A channel that was ahead had no gap, and a slow one was waited for too long

**Found by** a model tester, by reading the promises of 0.5.0 against those of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A channel served its cache after it had missed a version. | A hole counted only once the other channels had reached it. The values were right. | It counts as soon as it is known. |
| Answers fell 2.5 s behind beside a simulated carrier that had slowed fivefold. They now fall 1.6 s behind. | Any lag passed for a queue at the sender until a late beacon came through. | A channel may trail by 1.5 s, plus the commits that its own beacon shows to be queued. |
| Attached programs answered 110 ms into a pause of their terminal. | An answer on its way lapsed only after 500 ms without a sign of life. | It lapses after 100 ms, and the terminal gives a sign every 20 ms. |

**Why a real queue is still waited for.** Once a quiet channel has answered at a later version, P3 bars every read of the busy one until that catches up. On a full link it never does.

**Cost.** Repair no longer has the skew's time for free, so a channel that is ahead has the gaps that it would have alone. A terminal with guests wakes 50 times a second, not 10.

**Tests.** `Channels.OneThatIsAheadHasAGapAsSoonAsItMissesAVersion`, `Channels.OneThatTricklesWithNoQueueAtTheSenderIsSoonLeftBehind` and
`test_no_answer_leaves_a_fifth_of_a_second_into_a_pause_of_its_terminal`.

# Two thousand awaited reads did not drain after an outage

**Found by** a model tester, on real processes. It came with the queue that keeps a program's results in order.

**How it showed.** Of 2,000 asyncio reads that waited through an outage of 3 s, most ended with `contended`, long past their timeout of 20 s.
On three idle cores, 618 had an answer after 55 s.

**Cause.** Each result that left `Departures` woke every other, and each of those then looked at every place, under one lock.

**Fix.** The places are kept in order, and a result that leaves wakes the others only if that gives some of them their turn.
All 2,000 then had an answer after 3.7 s, or after 13.9 s when attached, in one run each. A run on cores that a build also used still failed, with `no_signal` and `no_terminal`.

**Cost.** None is known.

**Test.** `TwoResults.TheLaterIsNotWokenByEachOfACrowdBeforeIt`.

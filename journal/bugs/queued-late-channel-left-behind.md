# A late channel is left behind while its reports queue (open)

**Found by** a model tester, on real processes. It came with [the limit on how far a channel may trail](gap-past-the-common-version.md).

**How it showed.** One of two channels at 2 Mbit/s came 1.18 s late, with no loss, and carried batches of 200 to 400 KB back to back. It was put in a gap in 15 of 15 runs,
and 3% to 48% of its polls failed. Before that change it was 0 of 15, and at a delay of 0.9 or 1 s it is 0 of 6. On overloaded cores the earlier build showed it too.

**Cause.** By reading, `sets_pace` allows for the queue that the last beacon showed, which is short by that beacon's age.

**No fix was tried,** and no test shows it.

# A late channel was left behind while its reports queued

**Found by** a model tester, on real processes. It came with [the limit on how far a channel may trail](gap-past-the-common-version.md).

**How it showed.** One of two channels at 2 Mbit/s came 1.18 s late, with no loss, and carried batches of 200 to 400 KB back to back. It was put in a gap in 15 of 15 runs,
and 3% to 48% of its polls failed. Before that change it was 0 of 15, and at a delay of 0.9 or 1 s it is 0 of 6. On overloaded cores the earlier build showed it too.

**Cause.** `sets_pace` allowed for the queue that the last beacon showed, which is short by that beacon's age. A channel that had been left behind
then had to come within four fifths of its own queue, which it could not while that lasted.

**Fix.** While a channel's beacons come in time, its carrier is known to be sound, and it is waited for as in 0.5.0. The last beacon's queue is the limit only once the next is 0.8 s overdue.
A first try counted that from the last beacon's arrival, and so waited too long for a carrier that was slowing down. It now counts from when that one was due.

**Cost.** Where beacons are 2 s apart, a carrier that slows down can pass for a queue for nearly 3 s.

**Test.** `Channels.SoIsOneWhoseCarrierIsLateAsWell`.

# A high `design_loss` on a slow link refused every write

**Found by** a model tester. At 64,000 bit/s with a `design_loss` of 0.3, an idle feed refused 12 of 12 writes as "the air is full", and said that it was healthy.

**Cause.** A block of reports leaves at least every 0.3 s, and at that loss it needs six packets of parity. Empty reports alone then fill the air.

**Fix.** The settings refuse a `design_loss` at which one small block and its parity take over 0.3 s, and name the most that the rate bears: 0.07 at 64,000 bit/s.
Cutting the parity instead would have given less protection than the operator asked for, in silence. Longer holds would look like gaps to terminals.

The longest backlog of an idle sender, in 40 simulated seconds. Writes are refused while it is over 3 s.

| bit/s | 0.01 | 0.05 | 0.1 | 0.15 | 0.2 | 0.3 |
|---|---|---|---|---|---|---|
| 64,000 | 0.7 | 2.0 | 3.4 | 4.4 | 4.9 | 28 |
| 100,000 | 0.5 | 0.8 | 2.0 | 2.6 | 3.7 | 4.9 |
| 128,000 | 0.3 | 0.5 | 1.0 | 2.3 | 3.2 | 5.4 |
| 256,000 | 0.3 | 0.4 | 0.7 | 0.9 | 1.6 | 2.6 |

**Cost.** A server with such a setting no longer starts, although some of them refused writes only part of the time. Right at the limit a write may still need a retry.

**Tests.** `DesignLoss.TheMostThatALinkBearsLeavesRoomForWrites`, and `test_a_design_loss_that_would_fill_the_air_is_refused`.

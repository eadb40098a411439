# Writes were acknowledged before a relay's failure was known

**Found by** a model tester of [failing destinations](../failing-destinations.md). Writes were acknowledged for 1.2 s after the only relay hung, and for up
to about 5 s after its path turned lossy, by the code's own spans.

**Cause.** Evidence about earlier air vouched for the next packet.

**Fix.** A relay's answer names the last datagram that it has repeated. Where only relays carry a channel, the monitors get each datagram once one of them has answered
for it, and never get what it lost in an outage, or while under half gets through. Acknowledgements and replays already rest on the monitors, so both now follow what really left the relay.
While its air goes unvouched, the server counts as stranded, so that the monitors' silence causes no handover.

**On the way.** At first any stretch between two answers was dropped if under half of it was repeated. A model tester found that the monitors then blamed the broadcaster for a path
that all servers shared: 5 handovers in 30 s at 30% loss, and 1 with reordering alone, where there had been none.
The same tester found that 200 answers a second filled a way back of 64 kbit/s and stopped publishing, and that a server did not know the name of a datagram whose channel
went no further, which cost 2 or 3 handovers in 30 s. A server now keeps the names of all that it sends.
At first only a missing answer counted as stranded. On a path that passed only small packets, the air then moved every 1.2 s, and no server had it long enough to name the relay.

**Rejected.** A second watermark for receipts would have needed its own place in heartbeats, in replays and in the answer to a retry.

**Cost.** Each acknowledgement waits for a round trip to the nearest relay, and up to about 25 ms more, by the code's own intervals. A relay answers the broadcaster up to 50 times
a second in place of 20, which is about 22 kbit/s.

**Tests.** `test_no_write_is_acknowledged_once_the_only_relay_has_hung` and `AirForARelay.*`.

Further relays, witnesses and several destinations were [mended later](one-destination-vouched-for-all.md), and did need that second watermark.

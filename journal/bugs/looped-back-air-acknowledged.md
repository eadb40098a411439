# A lone server acknowledges air that never left

**Found by** a model tester. With the interface's queue jammed, 55 of 55 acknowledged writes never arrived, in each of two runs.

**Cause.** The kernel loops multicast back before it queues it, so the monitor heard it. Publishing was refused only for unheard air.

**Fix.** A channel is also refused while no destination that serves terminals carries it, whatever the monitors hear.

**Cost.** Publishing stops while the only interface refuses over a quarter of the packets.

**Tests.** `test_a_lone_server_is_not_convinced_by_packets_that_never_left`.

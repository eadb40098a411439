# When did a packet arrive?

**The problem.** A terminal that was paused finds old packets in its socket, and must not take them for fresh. The
kernel stamps each packet, but with the wall clock, and the terminal measures age on a clock that never steps.
Converting a stamp is exact unless the wall clock was set while the packet was queued.

| For packets queued across a step | Why not |
|---|---|
| Convert with the present offset | A step back of about the pause's length makes them look new. |
| Give them the time at which the socket was last empty | It looks like the safe side, and was the first plan. But the terminal keeps the least delay that it has seen, so one arrival that is an hour early would make all later data look an hour old. |
| Notice steps by comparing the two clocks at each read | It misses a step forward and back within one pause. |
| **Drop them, and learn of steps from a timer with `TFD_TIMER_CANCEL_ON_SET`** | Chosen. It costs one more system call a read. A step costs a terminal one or two reads' packets, which parity or a second chance repairs. |

The first version used `SO_TIMESTAMPNS`. With it the kernel gives a packet that has no stamp the time at which it
is read, and it takes a moment to start stamping for the first socket that asks. `SO_TIMESTAMPING` gives no stamp
instead, and such a packet gets the time at which the socket was last empty. This was found by reasoning about a test,
and was never seen to happen.

The conversion is tested with made-up readings. No test steps a real clock or suspends a machine, because that would
disturb everything else on it.

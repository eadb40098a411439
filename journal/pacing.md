# Pacing

## The problem

One token bucket, 12 ms deep, both rationed the broadcaster and timed the packets. It sent about 24 KB every 5 ms, and
60 KB after any delay. Through Linux's `tbf` at 41 Mbit/s with a 16 KB queue, 0.1.0 lost 39% of its packets on a busy
machine. That depth was also what hid the milliseconds for which a commit holds the broadcaster's lock.

## Options

| Option | Verdict |
|---|---|
| Make the one bucket shallow | A 16 KB queue is 3 ms of air, so every longer commit loses air for good. Not tried. |
| Keep 10 ms of packets queued | Every report waits 10 ms behind them. Not tried. |
| Let reports jump that queue | The transmitter would have to know the air's format, and would reorder it. Not tried. |
| `SO_MAX_PACING_RATE` | It needs the `fq` discipline on the interface, which is the operator's choice. Not tried. |
| Queue 1 ms, and just before a commit as much more as the commit is likely to take | Chosen. The queue drains during the commit, so the report finds it short. |

`SendQueue` is a second bucket, 12 KB deep, that the sender's thread empties every 0.5 ms. That thread never waits for the
lock. The commit's length is guessed as the shorter of the last two: a guess that is too long delays a report, while one
that is too short costs nothing for the first 3 ms. The `Pacer` stays deep, so that a simulation can poll it coarsely, and
`left_at` ties it to the queue's room.

## Measured

One server at 40 Mbit/s with `market` at a quarter of full size, through `tbf rate 41mbit burst 3100 limit 16k` on a veth
pair. The machine had 32 cores and a load average of about 60 from other work. A quiet machine was not measured.

| Sender | Seconds | Packets lost | Mbit/s sent |
|---|---|---|---|
| 0.1.0 | 20 | 25,434 of 65,267 | 38.4 |
| Queue | 20 | 1 of 58,512 | 34.3 |
| Queue, a second run | 12 | 0 of 30,797 | 29.9 |
| Queue, at niceness -15, beside that run | 12 | 3 of 37,232 | 36.3 |

The first guess was that only the lock would cost air. On a busy machine the wait for a processor does too: in the second
run, late wakes cost 3 to 12% of the time, and slow polls 6 to 17%. With the higher priority they cost up to 2% and 4%. So
the thread now asks for the niceness that the packaged service has, -10. No sender can make up for a long delay through so
small a queue.

The few losses are probably the shaper's own late timers. A shaper modelled on the kernel's stamps of the same sender, in
`test_links.py`, stays under 16 KB.

## Many receivers on one machine

The batching is now the relay's, or the bench link's. With a load average of 80, a relay gave 38.9 Mbit/s to 1,000 sockets
in batches of 6 packets, on half a core, and dropped none. An earlier run, as busy, dropped 5% as too old. The bench ran
260 terminals at 39.0 Mbit/s, with no packet above the rate and none dropped by the kernel.

# Making packets ahead of the sender

## The problem

With twelve terminals on the same eight cores, the cycle of `wide` at 30,000 updates a second was 25 to 29 s, where the simulated
sender's was 23.5. The busiest second, which is all that the bench reported, was 39.2 Mbit/s. The mean turned out to be 35.9.

The guesses were a late page coder and a busy machine. A temporary trace of every spell of unused air showed that the coder was never
late, and that an idle machine lost nearly as much.

| Air lost | Twelve terminals | One terminal, `market` | Cause |
|---|---|---|---|
| With the queue empty | 7.0% | 5.8% | After a poll that outlasted the queue's 1 ms, the sender saw room on the wire, concluded that the broadcaster had nothing more, and slept for 4.8 ms. |
| With packets waiting | 2.5% | 1.9% | The thread was itself polling, or woke late. |

The sums of the page code had made polls take 1.6 ms, so [the earlier design](pacing.md) met this 40 to 50 times a second. Its tests
polled in no time.

## The options

| Option | Verdict |
|---|---|
| Mend the sleep alone | By the table it would leave 2% lost, and any poll or commit of over 3 ms would still cost air. Not built. |
| Let the sender make up for lost time | A modulator's queue of 16 KB cannot take that. |
| Two sending threads on different cores | It would hedge against a late wake, and double the wakes. Not built. |
| One thread makes packets 30 ms ahead, and another only sends | Chosen. |

A long queue needs two more rules. Reports overtake the pages in it, for up to 100 ms so that pages keep their share, and may run
15 ms further ahead so that they never wait for room. And nothing leaves after the lease has ended, which 1 ms of packets had not needed.

## Measured

Each row is one run of 50 s on an 8-core AMD EPYC virtual machine, whose host took 2 to 6% of the processors' time.

| Sender | Mean Mbit/s | Busiest second | Cycle |
|---|---|---|---|
| 8dc11a0 | 35.86 | 39.18 | 25.1 s |
| Two threads, at niceness -10 (6e22d9a) | 39.07 | 39.94 | 22.2 s |
| The sending one at real-time priority (466c026) | 39.74 | 39.95 | 21.9 s |

On an idle machine the mean is 39.85. With 17% of the processors' time taken by the host it was 38.4, and with a whole bench of `chains` on
one core the busiest second was 26.5.

The sender now leaves only 0.4% of the rate unused, so it has no margin for a network that delays packets unevenly. Behind tunnels with a
round trip of 2 to 3 ms, the lab's link saw seconds of up to 42.6 Mbit/s, and dropped 0.07 to 0.6% of the packets.
[The trials](server-peak.md#on-separate-machines) show what that cost.

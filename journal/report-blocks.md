# Getting reports through

In 0.1.0, a lost report stopped a terminal until its second chance, 1.75 s later. [The conclusion](#with-repair) says what has changed since. Prices must be readable within 100 ms, and a
watched portfolio must be answerable 99% of the time even when loss comes in bursts of 8 packets. A report on `market` is
only four packets, so a single burst can take all of it.

## One entry, one version, one report

We considered committing every few milliseconds and merging versions into reports. Then pages may only be coded at report
boundaries, and a new broadcaster has to cut at the same places, or differences overlap. Making the log entry the report
removes all that: the bytes on air are the bytes in the log. The price is that a lone synchronous publisher gets 40 writes
a second, and must pipeline for more.

## Spacing

| Try | Result |
|---|---|
| Spread each block evenly over 40 ms, so that two overlap | Good against bursts. But a block that needed its parity was overtaken by the next, and that is a gap: 0.85 a second on every terminal at 1% loss, which set the p99 of every warm read. |
| Data and half the parity within 20 ms, the rest trailing over 30 ms (4240d59) | Almost no gaps under independent loss. Under bursts, with a report every 40 ms, two reports were lost in 65 s, and the terminal could answer 97.4% of the time. |
| The same over four fifths of the interval, with parity for a burst of 17 ms | With the cores in simulated time, twelve terminals could answer over 99.99% of 100 s of bursts. On real processes, whose packets travel in batches, it was 99.7 to 99.8%, and 97.1% on a starved machine. It costs 90 KB a second more at 25 ms, and 20 at 40 ms. Chosen. |

## Interval against parity

Full-size `market`, 213 KB of changes a second, with the second spacing above:

| Interval | Air for reports | Bytes an update | First read with a 31 MB cache |
|---|---|---|---|
| 25 ms | 490 KB/s | 10.65 | 10.9 s |
| 40 ms | 392 KB/s | 10.54 | 10.6 s |

We first switched to 40 ms once first reads waited 6 s. On real processes that took the median age from 50 to 76 ms and the
p99 to 127 ms, a missed target for 3% of a wait that was well within its own. It now switches only above 16 s.

On a slow link the same arithmetic is far worse. At scale 0.02, parity for ten small blocks a second took 46% of the air.
Our first rule held reports back by load, which missed this case. Now a block waits until its predecessor's parity has been
paid for out of a share of the air, up to 300 ms. One rule covers slow links, 200,000 updates a second and `hostile`.

Bulk blocks have the same problem in another form. Eight interleaved blocks of 237 + 17 are ample for independent loss, but
under bursts two of twelve cold terminals lost one and waited a second turn. The tail of the burst lengths matters more than
their mean. With 21 parity packets the estimate falls about tenfold, for 1.7% of the bulk air.

## The second chance

Each report airs again 1.1 s later in the bulk channel, where parity costs 7% instead of 100%. After a fade of 1 s the terminal
answers again in 1.5 s. Sending the xor of two reports would save at most a third of this, or 2% of the air, if recovery must
still take under 2 s. We did not build it.

## With repair

[An erasure code](repair.md) has replaced the second chance, and a lost report now costs under 0.1 s. So a report's block has parity only
for independent loss, and bursts are left to repair. On `market` that is two packets in most blocks, and 2.4% of the air.

| Blocks that may be lost at 1% | Parity's share of the air on `market` | Time in a gap at 5%, 7% and 10% loss |
|---|---|---|
| 2 in 100,000 | 3.2% | 0.2%, 0.5%, and 3% at best |
| 9 in 100,000 (chosen) | 2.4% | 0.7%, 2.4%, and 6% at best |

Those are the cores in simulated time. In `storm`, one packet less made no difference that we could measure: a watch was live 88.8% of the time
against 89.0%. With one packet of parity, about one block in 500 would be lost in clear sky, and its stall would come near the p99 of every warm read.

## Mistakes

- Age was measured from reports. Under a backlog of 3 s every report is late, so a terminal that started then blamed its
  own clock. The beacon now carries the last commit's stamp, and only that feeds the clock.
- The token bucket counted packets when they were made, not when they left. A sender that lost the processor in between could
  then send two batches together, the likely cause of a busiest second of 40.26 Mbit/s. It is now told when each batch left.

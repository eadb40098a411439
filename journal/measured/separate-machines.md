# A trial on separate machines

*These are measurements of release 0.2.0, or of the commits before it that are named. [The manual](../../docs/performance.md) has the present figures.*

`lab/measure/machines/trial.py` plays a workload on machines of your own, while you make the faults. It records what the
publisher was acknowledged, what went on air and what terminals answered, and holds them against each other
with the bench's checker.

    publisher ──TLS──▶ servers ──UDP──▶ uplink (rate limit, tap) ──▶ the servers' monitors
                                           └──long link──▶ site: kestrel relay ──multicast──▶ terminals

## An hour with no fault

    kestrel-lab generate market --out market --seconds 3600 --tail-seconds 60 --terminals 4 --seed 19

Three servers had 3 cores each, the uplink 5, and a site with 4 terminals 2. They were AMD EPYC virtual machines, joined by tunnels with an
MTU of 1,500. The load was full size, over TLS. The second run was quiet for 30 minutes, and then had the faults below.

| Figure | Commit cef22bd | Commit 546685a |
|---|---|---|
| Length | 3,640 s | 2,280 s |
| **Takeovers that no fault caused** | **0** | **0** |
| Updates acknowledged, with none refused | 72.8 million | 45.6 million |
| Violations, and answers checked | 5 (see below) in 2,745 | 0 in 1,815 |
| Acknowledgement: median, p99 | 41, 74 ms | 43, 86 ms |
| The cycle: real, announced | 24.9, 26.6 s | 27.1, 28.5 s |
| Packets that reached the link over its rate, and were dropped | 240 of 11.1 million | 112 |
| A server's peak memory, without etcd | 1.30 GB | 1.28 GB before the faults |

In the hour the link dropped one whole report, which every terminal repaired in about 40 ms. The checker of that run solved no repair, and so
counted that report's five batches as P1 violations.

| Fault | From the old sender's last block to a newer version on the slowest terminal, with the 270 ms |
|---|---|
| The broadcaster loses power, just before a checkpoint is due | 0.77 s. It was serving again about 8 s after its start. |
| The broadcaster's disk is slowed to 40 operations a second | 1.78 s |
| Each of the three links between servers is cut for 20 s | 0.49 s for one, and no takeover for the others |

## 1,000 terminals

    kestrel-lab generate market --out market --seconds 600 --tail-seconds 60 --terminals 1000 --seed 31
    lab/measure/machines/trial.py prepare market trial --seconds 390 --terminals 1000 \
        --servers a b c --uplink up --relays r{1..4} --sites site{1..16}

Then run [the parts](../../lab/measure/machines/README.md) with `--seconds 430` and without `--real-delay`. This is one run, at commit df074f5, and **it lasted 430 s,
short of the 10 minutes aimed for**. The load was full size, and each terminal had its own 1% loss. The broadcaster and its etcd member
were killed at 195 s, and started again 10 s later. etcd's leadership was not moved first.

There were 24 AMD EPYC virtual machines, joined by tunnels with an MTU of 1,500: 8 cores for the uplink and for each site, 4 for each
server and 3 for each relay. A site had 62 or 63 terminals, and was 26 to 38% busy. Processors differ between machines, and the sites'
clocks ended up to 17 ms behind the publisher's, which flatters the age and the failover by as much. Misses are bold.

| Figure | Measured |
|---|---|
| Violations | 0 in 100,966 answers. None was left unchecked |
| Updates acknowledged | 8.6 million, with none refused |
| Injected loss | 1.00% |
| Dropped by the kernel, at terminals and relays | 0 |
| Wait for 500 new whole records: median, p99, longest | 0.03, 0.16, 5.9 s |
| Wait for 500 new prices: median, p99 | 6, **74 ms** |
| Wait for a watched portfolio: median, p99 | 1, **63 ms** |
| From power-on, median and worst: prices, whole records, a hot watchlist | 16 and **31 s**, 36 and **68 s**, 4.4 and **8.9 s** |
| Age, less the link's delay: median, p99 | 51, **147 ms** |
| Acknowledgement, p99 | **131 ms** |
| From the kill to a new version on the slowest terminal, with the 270 ms | 0.64 s, and no cache dropped |
| Gaps, and those not repaired | 15,152, and 0 |
| Pinned snapshots that aborted | 0 of 1,600 |
| The cycle | 69 s |
| The busiest second, as it reached the uplink | **42.8 Mbit/s**. The link dropped 2,842 of 1.56 million packets |
| A terminal: the largest peak, and the mean share of a core | **81.7 MB**, **3.9%** |
| A server's peak memory, without etcd | 1.15 GB |

**The broadcast also changed hands 15 times with no fault made**, as a sender found that no monitor heard it. Each time the air stopped
for 45 to 91 ms, and every terminal had a newer version within 0.43 s. The cause was not traced at that commit.
The later runs above had no such takeover.

## Five servers under faults

Eight AMD EPYC virtual machines with Debian 12: 4 cores for each server and site, and 6 for the uplink. They were
joined by tunnels with an MTU of 1,500, which are slower and less even than a real network. The sites were 270 ms
away. The load was `market` at full size (2 million records, 20,000 updates a second, 40 Mbit/s, 1% loss), with
20 terminals and mutual TLS. A power loss dropped all unsynced writes. Each of the four runs is of a
different commit.

| Run | Servers | Length | Updates acknowledged | Answers checked | Violations | Gaps not repaired | Busiest second |
|---|---|---|---|---|---|---|---|
| 1 | 5 | 430 s | 8.6 million | 12,948 | 0 | 0 | 40.47 Mbit/s |
| 2 | 5 | 410 s | 8.2 million | 14,272 | 0 | 0 | 40.23 Mbit/s |
| 3 | 3 | 400 s | 8.0 million | 1,605 | 0 | 0 | 39.91 Mbit/s |
| 4 | 5 | 480 s | 9.6 million | 1,685 | 0 | 0 | 39.83 Mbit/s |

The first two runs passed the link's rate, which cost about 100 packets each. They also had many brief gaps, and
the lab reads after every gap, hence their greater number of answers. In runs 3 and 4 the publisher gave up on
0.2% and 0.4% of its updates, which were never acknowledged.

### Losing the broadcaster

Before each fault, etcd's leadership was moved to the broadcaster, which is the worst case. The time runs from the
old sender's last block at the tap to a newer version on the slowest terminal. **It includes the 270 ms.**

| Fault | Seconds, each time it was made |
|---|---|
| Power loss | 0.71, 0.72, 0.76, 0.96 |
| Cut off from everything, with or without a power loss | 0.71, 0.72, 0.74, 0.74, 0.75 |
| Cut off together with a second of the five | 0.74, 0.74, 0.82 |
| Machine destroyed | 0.79, **1.03** |
| Cut from the air alone | 0.74, 0.84 |
| Disk slowed to 20 operations a second | 0.82 |
| Cut from its peers alone | 0.47, 0.53, 0.57, 0.82 |
| Cut from its peers one way | 0.63, **1.11** |

In the last two rows the old sender goes on for up to 0.3 s after the cut, so add that to count from the fault.
The target is 1 s. The likely cause of the slowest case is that an etcd leader which can send but not hear must
first step down, which takes as long again as the election.

### Restarts

| Event | Result |
|---|---|
| Rolling restart, always of the broadcaster (14 stops in 3 runs) | 45 to 88 ms between one sender's last block and the next one's first |
| A server started, to serving | 2 to 12 s. Up to 19 s when two return together from a silent loss |
| A new machine with an empty disk, to serving | 12 and 13 s |
| Power lost on all five, and restarted 2 s later | Terminals answer again 6.4 and 6.7 s after the loss |
| Three lose power with one far behind. It returns beside a disk 170 s old, and the third 6 s later | The two wait. The air resumes 2.5 s after the third starts, with nothing lost |

In run 1 a server's return also stopped the air for 2.2 s. A returning server now waits for its old connections to
clear, and the same fault caused no stop in the three later runs.

# Fault runs

*These are measurements of release 0.2.0, or of the commits before it that are named. [The manual](../../docs/performance.md) has the present figures.*

`kestrel-lab bench DIR --faults SEED` makes faults on real processes under load, and [judges](../../docs/lab.md#the-bench) every answer
and acknowledgement. Each server has a network namespace of its own. The first fault kills the broadcaster, and the
kinds then follow in seeded order. Each is undone, and every server answers reads again, before the next begins.

    lab/measure/scripts/fault_runs.py /tmp/faults --count 30
    lab/measure/scripts/fault_runs.py /tmp/faults --count 5 --workload /tmp/market --seconds 300

The script plays four workloads at scale 0.05, or the one given, with five servers on every third seed. It keeps the
recording and the logs of each run that broke a promise, ended unhealthy or checked no answer. Allow two cores for each
of `--jobs` at scale 0.05, and four at full size.

## The runs

All ran on an 8-core AMD EPYC virtual machine with Debian 12. Six runs at a time saturated it, and so at times did two at full size.
[The journal](../fault-runs.md) has the earlier runs, and the bugs that they found.

| Size | At a time | Seeds | Runs with five servers | Faults | Answers checked | Violations | Ended healthy |
|---|---|---|---|---|---|---|---|
| 0.05, 150 s, commit 700b3d7 | 6 | 101 to 130 | 10 | 532 | 87,740 | 0 | 30 of 30 |
| Full, 280 s, commit 546685a | 2 | 201 to 206 | 2 | 173 | 1,601 | 0 | 6 of 6 |
| Full, chosen kinds as below, commits 5acf284 and b1dcbc7 | 1 | 1 to 3 | 0 | 108 | 811 | 0 | 4 of 4 |

## Failover

Seconds from the fault until the last terminal can answer from a version made after it, with the link's 270 ms.
Each cell is the median and the worst, over the number of faults in brackets. The target is 1 s, or 3 s for a slow disk or one
cut link. Misses are bold. No terminal dropped its cache in any failover.

| The broadcaster is | Scale 0.05 | Full size |
|---|---|---|
| Killed | 0.66, **1.31** (64) | 0.64, 0.95 (36) |
| Killed, and its disk emptied | 0.74, **1.14** (7) | 0.66, 0.71 (2) |
| Paused with its etcd member | 0.64, **1.62** (22) | 0.62, **1.05** (13) |
| Paused alone | 0.67, 0.99 (9) | 0.60, 0.63 (12) |
| Left without its etcd member | 0.64, 0.80 (17) | 0.62, 0.69 (4) |
| Cut from its peers | 0.62, **1.04** (35) | 0.60, 0.95 (28) |
| Cut from its peers, inward only | 0.74, **1.27** (9) | **1.06, 1.26** (7) |
| Cut from the air. A slow link waits longer for its monitors. | **1.11, 1.41** (17) | 0.73, 0.78 (12) |
| Cut from one peer | 0.45, 0.76 (19) | 0.35, 0.38 (17) |
| On a slow disk | 1.84, **3.34** (20) | 1.70, 2.39 (18) |
| Killed with all the others, which all start again 0.2 to 8 s later | 7.0, 12.9 (20) | 12.3, 19.0 (7) |

At full size a server peaked at 1.44 GB without etcd. A killed one was serving again within 12.2 s in 19 restarts when its run had the
machine to itself. With two runs on it, 8 of 173 faults took over 15 s, and the worst 21.8 s.

## The cycle

The longest time between two airings of a page, on full-size `market`. These figures count the time off the air, which the cycle does not.

| Faults | Takeovers | Longest |
|---|---|---|
| None, for 130 s | 0 | 21.7 s |
| `kill-broadcaster` for 200 s | 19 | 23.9 s |
| `slow-disk`, `pause-broadcaster`, `cut-one-link`, `partition-one-way`, `cut-from-air` and `cut-from-peers`, for 290 s | 20 | 26.1 s |
| `distant-monitors` for 150 s | 0 | 30.6 s |
| Every kind, which takes the whole air away for up to 30 s at a time | 11 to 18 | 42 to 66 s |

With distant monitors, pages that left while the monitors were in a fade air again, and an acknowledgement took 0.30 s at the median
and 2.0 s at p99.

## Past what the air carries

    kestrel-lab generate overload --out /tmp/overload --seconds 480 --tail-seconds 0 --terminals 2
    kestrel-lab bench /tmp/overload --late-share 0

In one run, 35% of the updates met `TRYAGAIN the air is full: publish more slowly`. Every acknowledged one was on air within
5.1 s, and there was no violation and no takeover. A whole cycle turned in 318 s. A server
peaked at 1.92 GB.

# Timings of the parts

*These are measurements of release 0.2.0, or of the commits before it that are named. The times of `load` and of the roll are from commit 752e4cf, early in 0.3.0. [The manual](../../docs/performance.md) has the present figures.*

## Creating, backing up and restoring

Three servers on one machine with the `market` workload's records: a 32-core AMD EPYC virtual machine, Debian 12,
shared with other work at a load average near 130. Each is `time` on the command. Ranges are over three runs.

| | 20,000 records | 2 million records |
|---|---|---|
| `create`, with three bundles | 0.19 s | 8.7 s, 1.0 GB resident |
| `backup` | 0.14 to 0.15 s | 2.8 to 4.7 s, 0.66 GB resident |
| The backup's size | 1.1 MB | 113 MB |
| `restore` | 0.04 to 0.06 s | 2.0 to 2.4 s |
| From starting the servers after that to a healthy feed | 1.0 s | 4.9 s |

## Publishing

Three servers with 2 million records of five fields and a 40 Mbit/s link, on one 32-core AMD EPYC virtual machine
with Debian 12. Other work kept its load average above 70 throughout. Keys are random, and each write sets two
numbers.

| Through one server | Method | Result |
|---|---|---|
| One `HSET` at a time | `redis-benchmark -c 1` | 25 ms at the median |
| 2 million `HSET`s, in `MULTI`s of 20 | `redis-cli --pipe`, six runs | 220,000 to 317,000 a second |
| 2 million plain `HSET`s | The same | 131,000 to 167,000 a second |
| One `HGETALL` at a time | `redis-benchmark -c 1` | 2.2 ms at the median |
| Pipelined `HGETALL`s | `-c 1 -P 10000`, and `-c 8 -P 1000` | 121,000 and 225,000 a second |
| Every key | `redis-cli --scan` | 6.1 s |

Each plain write is a batch of its own, with its own receipt in the log. Above 100,000 writes a second, group them
with `MULTI`.

## Importing

On a 32-core AMD EPYC virtual machine with Debian 12, shared with other work. Loads went to three servers with a
40 Mbit/s link. Each figure is one run.

| File | `draft` | `create` | Memory of `create` |
|---|---|---|---|
| 6 rows | 0.02 s | 0.05 s | 24 MB |
| An NSE day: 40,440 rows, 34 columns | 0.11 s | 0.22 s | 40 MB |
| The same 50 times over: 2 million rows, 376 MB | 4.1 s | 12.5 and 15.9 s in two runs, with every core busy | 1,000 MB |
| The `market` workload: 2 million rows, 433 MB | | 7.6 s | 1,010 MB |

| `load` | Time |
|---|---|
| One row | 0.1 s |
| One NSE day replaced by the next, as one version. Another publisher's slowest acknowledgement took 0.7 s. | 3.1 and 3.2 s |
| The same on a 4 Mbit/s link, where that took 1.7 s | 3.6 s |
| A dry run of 2 million rows of five fields | 10 s |
| `market`, with 1.8 million records changed, 200,000 deleted and 100,000 listed | 115 s, on 6 cores |

The last is `tools/time_roll.py WORKLOAD`, with no other publisher. Meanwhile a terminal read 500 random
quotes over HTTP about four times a second. Its wait was 64 ms at p99, and its answers' age 80 ms at p99
and 149 ms at most. Every quote was wholly of one day or the other, and every answer that mixed the days said so.

## The APIs

Milliseconds for three prices of random keys, on a warm terminal and the full-size `market` feed at 20,000 updates a second:

    python3 tools/time_interfaces.py

| Keys | C++ p50 | p99 | Python p50 | p99 | HTTP p50 | p99 | `kestrel read` p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 1, never asked for before | 0.17 | 5.2 | 0.36 | 5.4 | 1.3 | 2.5 | 42 | 60 |
| 500, asked for again | 0.79 | 2.8 | 2.0 | 4.3 | 2.9 | 6.7 | 42 | 56 |
| 500, never asked for before | 8.1 | 20 | 7.0 | 13 | 9.9 | 16 | 47 | 71 |
| 50,000, never asked for before | 691 | 792 | 753 | 1,016 | 583 | 868 | 1,095 | 1,393 |
| 1, beside 200 watches of 500 keys | | | | | 3.6 | 11 | | |
| 500 asked for again, beside those watches | | | | | 11 | 25 | | |

That is one run of 200 reads (10 for the largest), 5 ms apart and so with warm processor caches, on a 32-core AMD EPYC virtual
machine with Debian 12 that also ran the server and other work, at a load average near 70. At a load of 60 to 140 the first four rows' medians
were up to 2.4 times as long. New keys cost what it takes to decode their pages, whichever the interface, and a read does that on up to six
threads. HTTP is timed to the reply's last byte, without the caller's own parsing. `kestrel read` asks the daemon, and takes
about 40 ms to start, so a program that polls should use HTTP.

Only one watch at a time competes with reads, however many are open. Watches that together ask for more than the
terminal can make take turns, and each skips versions.

A scan of three prices of all 2 million records at one version, five times each on the same machine:

    python3 tools/time_scan.py

| Seconds | C++ | Python | `kestrel read --all --csv`, through the daemon |
|---|---|---|---|
| Warm | 1.8 to 2.0 | 2.2 to 2.5 | 3.3 to 3.8 |
| From power-on | 17 | 11 | 12 |

The load average was 3 to 5. A scan uses several cores, and with only about one it took up to 11 s. The daemon's peak memory was 85 MB.

## The replicated log

Three supervisors in one process, on loopback and one disk, on a 32-core AMD EPYC virtual machine with
Debian 12 that was shared with other work. One writer appended through a follower, and trimmed every 1,200
entries.

| Entry | Appends | p50 | p99 | Worst | etcd's heap at its peak |
|---|---|---|---|---|---|
| 6 KB | 8,000 | 2.8 ms | 7.8 ms | 106 ms | 69 MB |
| 100 KB | 12,000 | 4.7 ms | 19 ms | 200 ms | 822 MB |
| 4 MB | 20 | 73 ms | | 109 ms | |

etcd keeps the last 5,000 to 6,000 entries in memory, whatever is trimmed. Its quota on disk is 4 GB, and counts
the free pages of its file too. Publishing is refused once half of that is in use.

| Event | Time |
|---|---|
| etcd's leader killed or paused, to the next commit (50 times) | 215 to 364 ms, median 286 |
| A supervisor started, to its log in use, with a short log (50 times) | 0.16 to 0.35 s |
| The same, with 120 to 240 MB of log | 1.0 s |
| All three crashed and started, with that log | 3.2 s |

## The store

On a 32-core AMD EPYC virtual machine, Debian 12, shared with other work.

`kestrel-lab time-store DIR` on the `market` workload's 2 million records, with updates of five fields to uniformly
random keys. Ranges are over runs at load averages from 13 to 130.

| | |
|---|---|
| The store in memory | 655 MB |
| An update | 2.1 to 2.4 µs to plan, 0.7 µs to apply |
| A snapshot | 0.3 to 1.3 ms |
| A checkpoint | 1.0 to 1.2 s to write, 1.1 to 2.1 s to load |

A synthetic options market with seven fields was played through the planner and the store, with no air or terminal
([the method](../key-ranges.md#what-was-measured)). Every listed record is replaced about three times a year. Coded bytes are one airing of every page, which sets
the cycle. Memory and pages level off once the market stops growing:

| Day | Records | Keys listed so far | Pages | Page numbers | Memory, bytes a record | Checkpoint before zstd | Coded |
|---|---|---|---|---|---|---|---|
| 0 | 1,634,118 | 0 | 10,214 | 10,214 | 111 | 49.3 | 1.50 |
| 112 | 1,774,130 | 1,759,486 | 11,338 | 11,443 | 136 | 49.9 | 1.81 |
| 224 | 1,821,806 | 3,577,596 | 11,762 | 12,040 | 144 | 49.9 | 1.81 |
| 392 | 1,818,298 | 6,309,034 | 11,648 | 12,105 | 142 | 49.8 | 1.81 |

## udpcast

`kestrel-lab peer DIR` puts the same reads to the best alternative that we know: Debian's udpcast in async mode,
with parity, looping `records.csv` under `zstd -19`. Each terminal is a real `udp-receiver` in its own namespace,
with its own losses, and the sender is given 99% of the rate. A pass counts if its checksum is right.

A first read waits for a pass that begins after it, since the snapshot does not fit the cache. If it does fit, and
for a repeat of a standing portfolio, the last whole pass answers at once. Four things favour the peer: each pass is
taken to be fresh as it begins, as if compressing took no time, unpacking is free, its bursts above the rate are
carried, and no packet is reordered.

    kestrel-lab peer /tmp/market --terminals 10 --seconds 300

| Full-size `market` | p50 | p99 | Samples |
|---|---|---|---|
| Wait for 500 whole records | 36.7 s | 47.1 s | 111 |
| Wait for 500 prices | 35.4 s | 47.0 s | 94 |
| Age of an answer | 24.0 s | 47.0 s | 547 |
| One pass of the 100.4 MB snapshot | 23.4 s | 24.0 s | 14 |

No pass was lost. The machine was a 32-core AMD EPYC virtual machine with Debian 12, shared with other work. When the
bench or the receivers are starved, passes are lost and the wait is [150 s or more](../checker.md).

## The audit

All sixteen scenarios kept every check. Each ran once with `--scale 0.02 --rate-factor 10 --cache-factor 10`, three at a time, on a
shared 32-core AMD EPYC virtual machine with Debian 12, at load averages of 20 to 66.

| Checked | Count |
|---|---|
| Terminals' answers | 274,505 |
| Snapshots' answers: held, undone and from history | 22,941, 379 and 902 |
| First answers after a gap in which their keys changed | 387 |
| Acknowledged numbered batches | 46,517 |

`crowded` also kept every check with `--scale 0.25 --seed 3` and no faster link, over 30,614 answers. The audit has not run at full size
on this air.

## A relay

Repeating 35 Mbit/s to one listener for 20 s took 1.4% of a core, on a 32-core AMD EPYC virtual machine that was busy with other work.

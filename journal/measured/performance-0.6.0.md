# Figures of releases 0.3.0 to 0.6.0

These were in the manual of 0.6.0. [The performance page](../../docs/performance.md) has the current ones.

Unless a row says otherwise, there are 2 million records, 20,000 updates a second, a link of 40 Mbit/s with 1% loss and
270 ms of delay, and a 64 MB cache. Each read has 500 keys. [The lab](../../docs/lab.md) describes the workloads and defines each
figure. The machines are AMD EPYC virtual machines with Debian 12. Each table names its commit and the release that it led to.
The figures of earlier releases are in
[the journal](../README.md#measurements-of-earlier-releases).

## The wait for a first read

The main figure is the 99th-percentile wait for 500 whole records that the terminal has not been asked for before. It
counts retries and stale replies as waiting. These figures are from [the grid](../../docs/lab.md#the-grid), in simulated time with
one core for each terminal.

    build/kestrel-lab grid

The commit is b53d90e (0.3.0), and each cell is one run on an otherwise idle machine, with over 500 such reads. None of the
186,239 answers was wrong. [The journal](../grid-0.3.0.json) has every figure.

| Market | Compressed | Lower bound | Whole records: median, p99 | Prices, p99 | Watch, p99 | Following keys, p99 | From power-on: hot records, prices, whole records |
|---|---|---|---|---|---|---|---|
| `market` | 49 MB | 0 | 0.013, 0.022 s | 6 ms | 2 ms | | 3.8, 6.5, 23 s |
| `wide` | 55 MB | 0 | 0.019, 0.029 s | 8 ms | 2 ms | 0.056 s | 3.8, 15, 23 s |
| `wide` in a 60 MB cache | 55 MB | 0.3 s | 0.67, 1.4 s | 17 ms | 2 ms | 2.6 s | 3.8, 17, 22 s |
| `registry`, which has no prices | 75 MB | 3.8 s | 9.2, 10.2 s | | 3 ms | 20 s | 3.8, 29 s |
| `brief` | 190 MB | 29 s | 51, 57 s | 13 ms | 3 ms | | 6.3, 14, 70 s |
| `sealed`, which has no prices | 350 MB | 91 s | 150, 151 s | | 2 ms | | 13, 166 s |

![The wait against the market's size](../grid-0.3.0.png)

## Peaks and bad weather

These are the p99 waits for whole records in the same runs, in seconds. The figure for `sealed` in bursts of 200 ms is from one run of
0.4.0 with two terminals and `--patience 800`. Its disks turn about 6% slower than in the other runs, since repair has more air.

| | `market` | `wide` | `wide` in 60 MB | `registry` | `brief` | `sealed` |
|---|---|---|---|---|---|---|
| Half as many updates again | 0.024 | 0.031 | 1.7 | 9.8 | 52 | 262 |
| Bursts of updates | 0.024 | 0.91 | 5.3 | 18 | 67 | 167 |
| The same with a fade of 0.5 s | 1.5 | 21 | 25 | 42 | 130 | 167 |
| 1% loss, mostly in bursts | 0.024 | 0.032 | 1.7 | 10 | 57 | 151 |
| Bursts of loss of 20 ms | 0.024 | 0.041 | 1.6 | 10 | 57 | 151 |
| Bursts of 200 ms every 5 s | 0.035 | 6.3 | 24 | 53 | 190 | 500 |
| 5% loss | 0.023 | 0.032 | 3.4 | 10 | 57 | 156 |
| 7% loss | 0.024 | 0.035 | 4.2 | 11 | 58 | 174 |
| A storm | 30 | 20 | 43 | 74 | Some never end | Some never end |

Once old values need more than `history_share`, snapshots that pause mostly abort. With the default, that
takes a long burst of text. They also abort once the reports since their version outgrow the cache, as on `sealed`. `with_snapshot` then ends on a later try. These runs held old values to a
tenth of the air beyond the cache. Where they need up to a fifth, as on `registry` with half as many updates again, this release gives them that, and first reads wait longer.

## Real processes

These figures are from [the bench](../../docs/lab.md#the-bench), which runs three servers, the link and all the terminals on one
machine.

    build/kestrel-lab generate brief --out /tmp/brief --terminals 50 --seconds 74 --tail-seconds 75
    build/kestrel-lab bench /tmp/brief

Commit 438c1c68 (0.5.0) and release 0.4.0, which is in brackets, ran alternately three times, with about ten quiet cores for each workload. A run has 21 reads of whole
records on `brief` and 168 on `registry`, half of which follow a link. No run broke a promise. [The journal](../quiet-runs.md) has every figure.

| Workload | Whole records, p99 | Prices, p99 | From power-on | A terminal's share of a core | Its peak memory |
|---|---|---|---|---|---|
| `registry` | 5.4 to 5.5 s (20) | | 24 s (30) | 6.4% (5.2) | 88 MB (89) |
| `brief` | 44.0 to 44.6 s (52) | 10 to 11 ms (11 to 19) | 61 s (71) | 5.4% (4.3) | 91 MB (90) |
| `brief` at 10% loss | 53.2 to 54.3 s (over 75) | 11 to 31 ms (13 to 1,680) | 66 s (unanswered) | 7.4% (9.3) | 91 MB (91) |

Release 0.6.0 gives the sums more air in a market of 1 to 1.5 caches. In [one simulated run](../bugs/short-sums-near-the-cache.md), that took `registry` from 5.1 to 6.1 s,
at 10% loss from 5.3 to 6.9 s, and from power-on from 23.1 to 25.7 s. In 0.5.0, [encryption](../../docs/seats.md) for 300,000 seats lengthened `brief`'s wait by [4 to 6%](../entitlements.md#what-it-costs).

For the other workloads, commit b53d90e (0.3.0) and release 0.2.0 ran alternately with 12 terminals, on an idle machine of 8 cores for each workload. A run has 60 to 130
reads of whole records, so its p99 is about the worst of them. No run broke a promise. Release 0.2.0 is in brackets.

| Workload | Whole records, p99 of each run | Prices, p99 | A terminal's share of a core | Its peak memory |
|---|---|---|---|---|
| `wide` | 8.9, 10, 12 ms (24, 30, 33) | 3.9 to 4.6 ms (9 to 12) | 2.7% (2.6) | 85 MB (77) |
| `wide` at 30,000 updates a second | 25, 25, 27 ms (13, 20, 20 s) | 13 to 16 ms (43 to 56) | 10 to 11% (5 to 6) | 95 MB (81) |
| `wide` in a 60 MB cache | 1.0 s (4.6) | 6 ms (29) | 9.6% (4.1) | 85 MB (77) |
| `burst` | 0.83, 5.2, 5.3 s (21, 24, 25) | 10 to 15 ms (53 to 304) | 7 to 8% (4 to 5) | 96 MB (90) |
| `sealed` | 149 s (201) | | 4.6% (6.0) | 91 MB (120) |

On `wide`, the medians were 5 to 6 ms for whole records and 2 ms for prices, and a watched portfolio took 1.3 to 2.6 ms
at p99. In `burst`, the twelve terminals and the servers compete for the cores that recoding needs. With five
terminals it waited 0.023 and 3.2 s on two machines. With a fade of 0.5 s inside the burst it waited 12 to 20 s, and 25 s
with twelve, so the grid's figure for that is too hopeful.

## The interfaces

    tools/time_interfaces.py

The script plays a made-up feed of 2 million bonds with nine fields, which fits the cache, at 10,000 updates a second
and with no loss. It reads whole records of random keys, 50 ms apart, and checks every value against the feed at the
answer's version. This is one run of commit b28a0a5 (0.3.0) on 4 cores, which also ran the server and the publisher.

| Median and p99, ms | 1 key | 500 keys | The same 500 again | 50,000 keys: median and worst |
|---|---|---|---|---|
| C++ | 0.5, 1.2 | 2.4, 4.8 | 0.9, 2.0 | 192, 239 |
| Python | 0.9, 2.0 | 4.1, 5.7 | 2.7, 3.8 | 341, 484 |
| HTTP | 1.6, 3.3 | 4.3, 6.7 | 2.6, 4.0 | 275, 442 |
| `kestrel read --csv`, through the daemon | 18, 26 | 24, 31 | 21, 27 | 590, 749 |

Each cell has 200 reads, and the last column 10. HTTP runs from sending the request to holding the reply's last byte, and
the command line is the whole life of its process, of which about 15 ms is its start. A run just before gave a p99 of 10 ms
for 500 keys over HTTP.

## The servers under load

These are runs of the bench with one terminal, for 35 to 50 s on an 8-core AMD EPYC virtual machine. Three runs
alternated with three of release 0.2.0, which is in brackets, and each cell gives their range. The build was within a few
commits of 8b73119 for `market`, and of dd6683a for the rest (0.3.0). No run broke a promise, or had a takeover without a fault.

    build/kestrel-lab generate sustained --out /tmp/sustained --terminals 1 --seconds 50 --tail-seconds 5
    build/kestrel-lab bench /tmp/sustained --late-share 0

| Workload | Acknowledgement, ms: median | p99 | Send to readable, ms: p99 | Cores: broadcaster | Standby | Memory, GB |
|---|---|---|---|---|---|---|
| `market` | 20 to 22 (28 to 30) | 34 to 35 (42 to 48) | 44 to 49 (53 to 57) | 1.0 to 1.2 (1.2 to 1.3) | 0.12 to 0.15 (0.3) | 0.9 to 1.0 (0.9) |
| `sustained`, 200,000 updates a second | 47 to 51 (87 to 201) | 73 to 111 (563 to 1,808) | 86 to 113 (564 to 1,812) | 2.2 to 2.6 (2.4 to 2.5) | 0.4 (1.2 to 1.5) | 1.1 (1.3) |
| `chains`, one pair of runs | 25 (30) | 139 (150) | 152 (168) | 1.5 (1.3) | 0.18 (0.33) | 1.0 (1.0) |
| `chains`, with all on four cores | 29 to 36 (34 to 59) | 253 to 488 (404 to 1,439) | 258 to 326 (419 to 606) | 1.8 (1.1 to 1.2) | 0.18 (0.5 to 0.8) | 1.0 (1.1) |
| 300,000 a second, one run | 61 | 623 | 490 | 2.6 | 0.46 | 1.2 |

The cores are those of ten seconds early in a run, while the broadcaster trains its models and codes every page for the
first time. A standby that serves a publisher takes more.

Offered 400,000 updates a second, the feed took 366,000. The link was the limit, and the engine worked for 19 ms of each
26. With the broadcaster killed at 200,000 a second, terminals had new versions after 0.63 to 0.72 s (0.76 to 1.03), with
the link's delay and no cache dropped.

The sender averages 39.8 Mbit/s, or 39.7 beside twelve terminals, and its busiest second was 39.95.

### On separate machines

[The trial](../../lab/measure/machines/README.md) played `burst` for 0.3.0 on three servers of four cores each, joined by tunnels with a
round trip of 2 to 3 ms. Each fault hit the broadcaster during a burst, just after it had been made etcd's leader. The
times include the link's 0.27 s. These two runs broke no promise in 997 answers, and dropped no cache.

| | Measured |
|---|---|
| Power lost, twice | 0.69 and 0.87 s |
| Cut off from everything | 0.67 s |
| Cut off from the air | 1.1 s |
| Its disk slowed to 40 operations a second | 1.8 s |
| From a restart to serving | 8.3 to 8.8 s |
| A server's peak memory | 1.6 GB |

The tunnels bunched packets, so the link dropped up to 0.6% of them as over its rate, and the broadcaster twice handed
over for that. With the servers set to 38 Mbit/s, and no fault, neither happened. A batch was then acknowledged in 39 ms
at the median and 74 at p99, and was readable in 87 ms at p99. Through a burst that became 0.47 s, since four cores
barely carry one. [The journal](../server-peak.md#on-separate-machines) has the earlier and slower runs.

## The consolidated feed

    lab/measure/scripts/large_runs.py consolidated /tmp/W --seconds 95 --tail-seconds 32 --skew-ms=100

It offers a million updates a second, on 20 million records in 16 channels, and three million for 10 s. In three runs of commit e45d0d96 (0.5.0), with everything on 32 cores,
the servers took 932,000 to 1,081,000 a second, in 9.5 GB each. **They did not carry the burst:** publishers fell 25 to 53 s behind. New prices waited up to 0.13 s,
and new whole records up to 37 s. [The journal](../quiet-runs.md) has every figure.

## Many terminals on one machine

    lab/measure/scripts/crowd.py market --seconds 90 --kill-broadcaster-at 35 --pause-terminals-at 55 --scale 0.1
    lab/measure/scripts/crowd.py market --seconds 100 --tail-seconds 30 --kill-broadcaster-at 40 --pause-terminals-at 60

These play 1,000 terminals on 32 cores, kill the broadcaster, and pause all the terminals for 12 s. No run broke a promise. **At a tenth of the
brief's size all the terminals recover. At full size they do not fit,** since each needs 2.5% of a core.

| Size | Runs | Outcome |
|---|---|---|
| 200,000 records, 2,000 updates a second, 4 Mbit/s | One, at 0a625e1d (0.4.0), beside other work | Every read was answered, in 0.45 s at the median and 32 s at p99. After a gap, watches were back in 5.4 s at p99. |
| The brief's | Three, at b658a80b (0.4.0) | The machine was 2 to 12% idle for most of each run. After the pause, prices were back in 6 to 10 s at p99. Some reads were not answered by the end. |

## Compression

    build/kestrel-lab codecs DIR --seconds 10

Each row is one run, at commit 21c02c2 for the pages and d63112a for the updates (0.3.0). The real files have the schemas that
`kestrel draft` proposes.

| Table | Records | Bytes a record: CSV | `zstd -12` of the sorted CSV | Pages | Bytes an update |
|---|---|---|---|---|---|
| `market`, with `--roomy` | 2 million | 216 | 57.1 | 25.4 | 10.6 |
| `wide` | 2 million | | | 27.3 | 9.7 |
| `registry` | 2 million | | | 37.8 | 14.7 |
| NSE futures and options, 24 February 2025 | 40,440 | 184 | 27.7 | 9.0 | |
| Upstox's instrument master | 78,715 | 89 | 11.4 | 4.2 | |
| Nasdaq's symbol directory | 9,277 | 80 | 16.7 | 9.9 | |
| IVolatility's SPX option chains | 9,832 | 217 | 36.9 | 11.0 | |
| Order books (`lab/measure/codecs/make_order_books.py`) | 200,000 | 237 | 77.7 | 38.7 | |
| `hostile` at scale 0.05 | 100,000 | 411 | | 200.2 | |

With the same command at commit b28a0a5 (0.3.0), these are the median milliseconds of one thread, with AVX-512 and cold processor
caches, to find or decode 500 random rows. The three ran side by side, once, on 4 cores of a shared host, where the same
program can vary by half. Without AVX-512 they take 1.2 to 2 times as long.

| Workload | Keys | First group | Ticking fields | Descriptive fields | Whole records |
|---|---|---|---|---|---|
| `market`, with `--roomy` | 1.7 | 0.9 | 2.4 | 3.7 | 8.8 |
| `wide` | 1.3 | 0.6 | 1.7 | 7.0 | 10.5 |
| `registry` | 2.4 | 0.6 | | 6.5 | 9.5 |

These are the microseconds to encode and to decode a whole page in the same runs, with 128 pages in each call.

| Workload | Keys | First group | Ticking fields | Descriptive fields |
|---|---|---|---|---|
| `market`, with `--roomy` | 51, 26 | 47, 25 | 59, 67 | 472, 153 |
| `wide` | 46, 15 | 15, 12 | 21, 20 | 245, 140 |
| `registry` | 59, 26 | 23, 7 | | 1,719, 320 |

A slower link has room only for smaller models, so text compresses less well there. At 4 Mbit/s, `registry` takes 62
bytes a record.

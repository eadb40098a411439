# The redesigns on a quiet machine

Most designs since 0.4.0 were measured in simulated time, or on busy cores. These runs play them together, at full size and on real processes.
Each pair of commits took turns three times, alone on 32 cores of an AMD EPYC virtual machine with 128 GiB. Every run is here, in order.

## `consolidated`, with channels up to 100 ms apart

The baseline is bcbc214f, since 0.4.0 [cannot play this workload](large-bench.md). It generated the folder for both commits.

    build/kestrel-lab generate consolidated --out /tmp/W --seconds 85 --tail-seconds 15 --terminals 15
    build/kestrel-lab bench /tmp/W --terminals 15 --skew-ms 100 --feed $PWD/feed --json

Each feed was saved beforehand by the second command with `--seconds 1`. That took 443 s at bcbc214f and 138 s at fcbff7d4, once each.
Those times are `create` with the bench's preparation and a copy of the feed, and the first shared the machine with the other's build and `create`.

| | bcbc214f | fcbff7d4 |
|---|---|---|
| **Violations** | 0, 0, 0 | **2, 2, 2** |
| Answers checked | 311, 316, 355 | 407, 447, 500 |
| Thousands of updates taken a second | 156, 168, 176 | 439, 527, 473 |
| `behind_s` | 102, 91, 93 | 80, 67, 66 |
| Millions of updates never sent | 100, 97, 97 | 69, 59, 65 |
| Refused, % | 6.2, 1.7, 0 | 0.66, 0, 0 |
| Given up, % | 5.6, 1.7, 0 | 0.66, 0, 0 |
| Acknowledgement, p99, s | 22.5, 22.2, 24.8 | 12.3, 8.7, 8.2 |
| Send to readable, median, s | 14.2, 14.4, 12.9 | 4.7, 4.4, 5.1 |
| Send to readable, p99, s | 22.6, 20.9, 25.2 | 10.0, 8.8, 8.2 |
| Answer age, p99, s | 20.3, 18.9, 19.6 | 6.7, 5.9, 7.0 |
| Standing portfolios, slowest of 33, ms | 15, 19, 18 | 167, 28, 183 |
| New prices, median of 18, ms | 923, 55, 18 | 18, 19, 18 |
| New prices, slowest, s | 1.64, 1.43, 1.40 | 0.17, 0.42, 0.28 |
| New whole records, median of 14, s | 13.4, 11.0, 10.8 | 23.4, unanswered, 25.1 |
| New whole records, slowest, s | 16.7, 17.1, 17.0 | Unanswered in each run |
| The same with 640 MB, slowest of 2, s | 0.035, 0.054, 0.065 | 0.12, 2.7, 2.3 |
| The real cycle, s | 31, 26, 26 | Not seen whole, 68, 79 |
| The air's busiest second, Mbit/s | 400, 400, 400 | 313, 359, 330 |
| Takeovers | 0, 1, 1 | 0, 0, 0 |
| A terminal's cores, the busiest group with 64 MB | 0.22, 0.22, 0.23 | 0.68, 0.60, 0.68 |
| The same, the least busy group | 0.21, 0.22, 0.22 | 0.18, 0.23, 0.19 |
| The same, with 640 MB | 0.21, 0.21, 0.22 | 1.01, 1.14, 1.08 |
| A terminal's memory with 64 MB, MB | 96, 94, 97 | 101, 102, 101 |
| The same with 640 MB | 624, 624, 635 | 758, 762, 779 |
| A server's memory, GB | 8.8, 8.9, 8.9 | 9.4, 9.4, 9.5 |
| `servers.cpu_share` | 4.2, 4.4, 4.5 | 9.7, 10.0, 9.7 |
| Start-up, s | 12.1, 8.2, 8.0 | 9.9, 9.7, 10.4 |
| The bench's own cores | 0.61, 0.63, 0.64 | 1.27, 1.43, 1.35 |

With so few reads, the slowest is also the worst group's p99. An unanswered read was still open when the run ended, about 25 to 50 s after it was due.

**The feed takes 2.8 times as many updates, and misses the target of a million by half.** The burst fell due at 80 s, but the publishers of both commits were too far behind to reach it.
**Whole records got slower.** The two commits carried different loads, so their waits and processor times do not compare like with like.
The baseline airs one channel, which every terminal heard with a skew of 81 ms. The 16 channels of fcbff7d4 had skews of 12 to 97 ms.
Its runs kept 23 of the 32 cores busy on average, against 11, and each noted that the bench's link lost packets for want of time. We did not measure how much of the waits that explains.
Every run was healthy, and no terminal's socket dropped a packet.

Each run of fcbff7d4 broke P2 twice, at the same terminals and with the same counts. The first run said:

    P2 at 14.093 s: terminal 1 answered portfolio 0 from version 141 with 100 records of 100, and at least 92 are wrong (at positions 0, 1, 2, 3, 4)
    P2 at 15.364 s: terminal 3 answered portfolio 0 from version 158 with 100 records of 100, and at least 88 are wrong (at positions 0, 1, 2, 3, 4)

That was a fault of the bench. At that commit it drew its power-on watchlist of 100 keys from all the channels,
and a terminal answers `not_heard` for keys outside its own. At a fiftieth of the size the same two terminals broke P2 in the same way, and none did once
the watchlist came from their own channels. The full size was not run again.

## 0.4.0 against 0d21a3ee, on a disturbed host

0.4.0 (04a0652c) generated the folders. The live code was off. Four benches ran side by side, on cores 0-10, 11-18, 19-25 and 26-31 in this order.

    build/kestrel-lab generate brief --out /tmp/brief --terminals 120 --seconds 78 --tail-seconds 60
    build/kestrel-lab generate brief --out /tmp/lossy --loss 0.1 --terminals 40 --seconds 73 --tail-seconds 65
    build/kestrel-lab generate registry --out /tmp/registry --terminals 50 --seconds 85 --tail-seconds 20
    build/kestrel-lab generate wide --out /tmp/wide --terminals 50 --seconds 110 --tail-seconds 15
    taskset -c CORES timeout --foreground -k 20 175 build/kestrel-lab bench /tmp/NAME --json

**These runs establish no gain.** The virtual machine's cores waited 850, 825, 390, 311, 146 and 2 s for their host, in the order of the runs, which favours the later commit of each pair.
All 24 benches were healthy, broke no promise and refused nothing. "Open" means unanswered when the updates ran out: the tails were too short to measure those waits.

| | 04a0652c | 0d21a3ee |
|---|---|---|
| **`brief`:** answers checked | 5,798, 6,526, 6,764 | 6,786, 6,667, 6,945 |
| All 399 reads, p99, s | Open, 62.1, 62.9 | Open, 54.4, 52.2 |
| 111 of new whole records, median, s | 61.9, 53.6, 52.2 | 59.5, 53.9, 52.0 |
| Their p99, s | Open, open, open | Open, 54.4, 52.5 |
| 91 of new prices, slowest, ms | 280, 98, 31 | 1,370, 34, 19 |
| 197 standing portfolios, p99, s | 20.2, 14.6, 10.7 | Open, 11.1, 10.2 |
| Age, median; p99, ms | 126, 106, 88; 892, 767, 311 | 129, 87, 77; 2,820, 311, 273 |
| A terminal's % of a core, with the lab's part | 4.2, 4.5, 4.0 | 4.1, 3.9, 3.6 |
| **`brief` at 10% loss:** answers checked | 7,911, 9,959, 11,688 | 8,523, 13,733, 16,029 |
| 22 of new whole records, median; slowest, s | All open | Open, open, 52.7; open, open, 56.5 |
| 26 of new prices, slowest, s | 5.97, 3.74, 0.095 | 15.4, 0.11, 0.030 |
| 54 standing portfolios, slowest, s | Open, open, open | Open, 64, 15.5 |
| Age, median; p99, ms | 153, 98, 64; 1,280, 1,130, 722 | 274, 113, 51; 3,710, 680, 299 |
| A terminal's % of a core | 8.3, 9.0, 9.6 | 9.8, 11.1, 11.1 |
| **`registry`:** answers checked | 1,017, 1,072, 1,095 | 1,197, 1,236, 1,359 |
| 103 of new whole records, median, s | 23.9, 18.1, 13.0 | 21.5, 20.8, 13.2 |
| Their p99 | Open, open, open | Open, open, open |
| 123 standing portfolios, p99, ms | 62, 53, 20 | 4,090, 89, 43 |
| Age, median; p99, ms | 157, 81, 44; 4,640, 392, 213 | 112, 71, 58; 2,330, 344, 169 |
| A terminal's % of a core | 4.8, 5.3, 5.1 | 5.8, 6.4, 6.7 |
| **`wide`:** answers checked | 1,638, 1,226, 1,295 | 1,655, 1,687, 1,708 |
| 121 of new whole records, p99, s | 22.1, 0.62, 0.058 | 0.50, 0.26, 0.073 |
| 109 of new prices, p99, ms | 743, 142, 21 | 552, 134, 16 |
| Age, median; p99, ms | 218, 176, 134; 3,330, 687, 491 | 215, 147, 126; 1,000, 406, 294 |
| A terminal's % of a core | 3.7, 3.6, 2.6 | 3.1, 2.8, 2.6 |

The time limit's signal reached seven of 0.4.0's benches, but each had played its whole length. The first `registry` of 0d21a3ee had a takeover, and the second `wide` of 0.4.0 dropped 42 datagrams at terminals.
Even in the last run, which the host left alone, some reads of `registry` waited over 20 s. They were asked only 60 to 85 s after power-on, and we did not find out whether that is why.

## The main number: 0.4.0 against 438c1c68

0.4.0 (04a0652c) generated the folders, from one fresh seed. Three benches ran side by side, on cores 0-10, 11-21 and 22-31 in this order.

    build/kestrel-lab generate brief --out /tmp/brief --seconds 74 --tail-seconds 75 --terminals 50 --seed 80417
    build/kestrel-lab generate brief --out /tmp/lossy --loss 0.1 --seconds 74 --tail-seconds 75 --terminals 50 --seed 80417
    build/kestrel-lab generate registry --out /tmp/registry --seconds 104 --tail-seconds 45 --terminals 50 --seed 80417
    taskset -c CORES build/kestrel-lab bench /tmp/NAME --json    # at 438c1c68 with --feed $PWD/feed-NAME

All 18 benches were healthy. None broke a promise, refused a write, aborted a snapshot, had a takeover, or lost a packet in the link or a terminal's socket for want of time.
The cores waited 2, 1, 1, 2, 17 and 9 s for their host, in the order of the runs. "Open" means unanswered when the updates ran out, 75 s or more after it was asked.
New reads were asked only from 60 s after power-on to 74 s (`brief`) or 104 s (`registry`), so on `brief` they cover a sixth of a cycle. Among under 100 reads, the p99 is the slowest.

| | 04a0652c | 438c1c68 |
|---|---|---|
| **`brief`:** answers checked | 3,064, 3,115, 3,124 | 3,147, 3,020, 2,635 |
| 21 of new whole records, median, s | 51.9, 51.9, 52.0 | 43.5, 43.4, 43.5 |
| **Their p99, s** | 52.3, 52.1, 52.3 | **44.0, 44.6, 44.3** |
| 33 of new prices, median; p99, ms | 5.0, 4.4, 6.3; 13, 11, 19 | 5.1, 4.3, 4.3; 11, 10, 10 |
| 60 standing portfolios, median; p99, ms | 0.8, 0.7, 1.0; 60, 46, 44 | 0.8, 0.7, 0.9; 9, 15, 6 |
| 4 of prices from power-on, median; p99, s | 13.9, 13.9, 13.9; 17.2, 17.3, 17.1 | 14.9, 14.7, 14.7; 16.8, 16.8, 16.9 |
| 1 of whole records from power-on, s | 70.9, 70.8, 71.1 | 60.5, 60.8, 60.6 |
| 16 snapshots, median; p99, s | 51.7, 51.6, 51.5; 83, 103, 103 | 42.9, 42.8, 42.9; **open**, 86, 55 |
| Send to readable, median; p99, ms | 34, 35, 36; 98, 92, 119 | 30, 29, 30; 71, 79, 72 |
| Answer age, p99, s | 0.36, 0.33, 0.35 | 0.32, 0.33, 0.35 |
| A terminal's % of a core, with the lab's part | 4.2, 4.3, 4.5 | **5.3, 5.4, 5.9** |
| A terminal's memory, MB | 88, 90, 90 | 91, 91, 91 |
| Gaps; those not repaired | 1,275, 1,295, 1,294; none | 1,326, 1,279, 1,108; none |
| `servers.cpu_share`; a server's memory, GB | 0.98, 0.97, 1.02; 1.20, 1.23, 1.23 | 0.81, 0.80, 0.85; 1.08, 1.07, 1.10 |
| The announced cycle, s | 80, 80, 80 | 94, 95, 94 |
| **`brief` at 10% loss:** answers checked | 20,868, 20,255, 20,516 | 22,312, 21,876, 21,983 |
| 21 of new whole records, median, s | All open | 51.1, 50.6, 50.5 |
| **Their p99, s** | All open | **53.2, 53.5, 54.3** |
| 33 of new prices, median; p99, ms | 5.8, 5.3, 9.4; 13, 41, 1,680 | 4.3, 4.6, 4.9; 31, 16, 11 |
| 60 standing portfolios, median; p99, ms | 0.9, 1.1, 1.3; 168, 897, 7,830 | 0.8, 0.9, 1.0; 51, 27, 29 |
| 4 of prices from power-on, median; p99, s | 26.6, 27.3, 41.5; 36.4, 43.3, 53.1 | 15.0, 14.8, 16.5; 18.9, 19.1, 16.7 |
| 1 of whole records from power-on, s | All open | 68.1, 65.8, 66.1 |
| 16 snapshots, median; p99, s | All open | 49.0, 49.4, 49.1; 62, 55, 53 |
| Send to readable, median; p99, ms | 41, 43, 43; 265, 284, 312 | 33, 32, 36; 205, 217, 260 |
| Answer age, p99, s | 0.38, 0.38, 0.39 | 0.36, 0.37, 0.38 |
| A terminal's % of a core | 8.9, 9.3, 9.7 | 7.0, 7.4, 7.8 |
| A terminal's memory, MB | 91, 90, 92 | 91, 91, 91 |
| Gaps; those not repaired | 9,845, 9,544, 9,853; 11, 9, 14 | 11,825, 11,608, 11,660; 10, 10, 8 |
| `servers.cpu_share`; a server's memory, GB | 0.97, 0.99, 1.01; 1.21, 1.16, 1.19 | 0.78, 0.79, 0.83; 1.06, 1.07, 1.08 |
| **`registry`:** answers checked | 1,197, 1,215, 1,218 | 1,402, 1,385, 1,378 |
| 168 of new whole records, median, s | 16.8, 16.9, 16.9 | 4.84, 4.87, 4.88 |
| **Their p99, s** | 19.7, 19.9, 19.9 | **5.38, 5.45, 5.44** |
| 197 standing portfolios, median; p99, ms | 1.1, 1.1, 1.4; 9, 7, 10 | 1.1, 1.0, 1.1; 15, 10, 8 |
| 5 of whole records from power-on, median; p99, s | 29.0, 28.9, 29.1; 30.8, 30.2, 29.4 | 22.7, 22.7, 22.8; 23.6, 23.4, 24.0 |
| 22 snapshots, median; p99, s | 17.8, 17.9, 18.3; 42, 30, 39 | 5.6, 7.2, 7.5; 28, 28, 29 |
| Send to readable, median; p99, ms | 35, 33, 38; 130, 74, 105 | 33, 30, 31; 61, 61, 62 |
| Answer age, p99, s | 0.38, 0.34, 0.35 | 0.33, 0.33, 0.33 |
| A terminal's % of a core | 5.1, 5.2, 5.5 | **6.3, 6.4, 6.6** |
| A terminal's memory, MB | 89, 89, 89 | 88, 88, 88 |
| Gaps; those not repaired | 92, 64, 63; none | 207, 200, 188; none |
| `servers.cpu_share`; a server's memory, GB | 1.91, 1.96, 2.10; 1.67, 1.65, 1.59 | 1.82, 1.81, 1.89; 1.34, 1.29, 1.29 |
| The announced cycle, s | 35, 34, 34 | 26, 26, 26 |

Every bench took its 20,000 updates a second. `behind_s`, which 0.4.0 does not report, was 0.01 to 0.03.

**New whole records come sooner in all three cells, and all three miss their targets** of 39, 48 and 4.8 s, by 11 to 14%.
At 1% loss a terminal uses about a quarter more of a core than in 0.4.0. One run of `brief` ended with at least one snapshot open, and we did not find out why.
A snapshot's wait includes its second step, and 0.4.0's slowest took up to 103 s, so the tail may simply have been too short.
On `registry`, 0.4.0 waited twice the 10 s that earlier runs gave it. We did not find out whether that is because these reads came so soon after power-on.

## `consolidated`: 726ce950 against e45d0d96

726ce950 generated the folder, which was linked as `OUT/consolidated-1-95/workload` for both. The script is e45d0d96's, and `KESTREL_BUILD` named each commit's programs.

    build/kestrel-lab generate consolidated --out /tmp/W --seconds 95 --tail-seconds 32 --terminals 15
    lab/measure/scripts/large_runs.py consolidated OUT --seconds 95 --skew-ms=100 --prepare    # once
    lab/measure/scripts/large_runs.py consolidated OUT --seconds 95 --skew-ms=100

Every run was healthy. None broke a promise, refused a write, aborted a snapshot, left a gap unrepaired or dropped a packet at a terminal's socket. The cores waited under 4 s for their host.
Each run kept about 23 of the 32 cores busy on average, with three servers, the terminals and the bench on one machine. `create` took 178 s at 726ce950, partly beside a build, and 77 s at e45d0d96, alone, once each.

| | 726ce950 | e45d0d96 |
|---|---|---|
| Answers checked | 447, 517, 479 | 592, 627, 615 |
| **Thousands of updates taken a second** | 502, 518, 515 | **1,081, 932, 946** |
| `behind_s` | 76, 70, 71 | 25, 53, 35 |
| Millions of updates never sent, of 147 | 76, 73, 74 | 7, 26, 24 |
| The run's length, s | 137, 137, 137 | 127, 122, 120 |
| **Takeovers, with no fault** | 0, 0, 1 | **0, 1, 1** |
| Longest gap in acknowledgements, s | 1.76, 0.65, 2.31 | 0.18, 0.60, 0.22 |
| Acknowledgement, median; p99, s | 4.8, 4.8, 4.7; 7.3, 7.2, 8.3 | 2.1, 2.3, 2.4; 3.7, 6.3, 5.2 |
| Send to readable, median; p99, s | 4.8, 4.8, 4.7; 7.2, 7.3, 7.7 | 2.1, 2.2, 2.4; 3.7, 5.3, 4.7 |
| Answer age, p99, s | 6.6, 7.1, 6.2 | 3.6, 3.6, 4.0 |
| 48 standing portfolios, median, ms | 2, 2, 2 | 2, 2, 3 |
| **Their slowest, s** | 0.22, 0.11, 0.52 | **38.9, 10.7, 13.5** |
| 26 of new prices, median, ms | 18, 20, 19 | 22, 20, 19 |
| The slowest of 21 with 64 MB; of 5 with 640 MB, ms | 182, 169, 119; 82, 68, 68 | 46, 28, 36; 103, 130, 87 |
| 17 of new whole records, median, s | 52.6, 51.7, 50.7 | 32.5, 21.8, 23.6 |
| The slowest of 2 in the first group with 64 MB, s | 23.3, 23.9, 21.7 | 20.5, 17.9, 18.0 |
| Of 3 in the second | 33.4, 33.9, 31.9 | 27.8, 18.8, 20.0 |
| Of 5 in the third | Unanswered in each run | 34.7, 27.9, 27.1 |
| Of 5 in the fourth | 58.7, 56.3, 57.0 | 32.8, 24.4, 25.5 |
| **Of 2 with 640 MB** | 5.9, 5.5, 4.7 | **37.1, 9.1, 10.9** |
| 1 of prices from power-on; 1 of whole records, s | 23.8, 21.8, 26.5; 58.3, 54.6, 62.0 | 14.0, 11.4, 11.9; 30.4, 23.7, 23.4 |
| 6 snapshots, median; slowest, s | 1.9, 0.5, 9.9; 58, 55, 68 | 18.3, 16.5, 18.2; 114, 78, 76 |
| `cycle_s` | 71, 69, 69 | 132, 127, 125, each longer than its run |
| The air's busiest second, Mbit/s | 350, 348, 296 | 347, 352, 356 |
| Mbit/s of pages, least to most in 20 s | 69-94, 67-98, 70-91 | 64-81, 84-118, 88-120 |
| Gaps | 119, 163, 147 | 213, 240, 243 |
| Packets that the bench's link lost for want of time | 2,137, 819, 2,401 | 5,496, 5,642, 5,164 |
| A terminal's cores with 64 MB: the busiest group; the least busy | 0.65, 0.59, 0.60; 0.26, 0.26, 0.25 | 0.45, 0.37, 0.43; 0.23, 0.18, 0.19 |
| The same with 640 MB | 1.14, 1.13, 1.09 | 1.25, 1.24, 1.21 |
| A terminal's memory with 64 MB; with 640 MB | 103, 105, 104; 783, 784, 796 | 103, 105, 101; 741, 737, 739 |
| `servers.cpu_share`; a server's memory, GB | 9.3, 9.6, 9.3; 9.5, 9.5, 9.5 | 8.7, 8.5, 8.5; 9.5, 9.4, 9.5 |
| Start-up, s | 10.0, 9.5, 9.5 | 8.8, 9.0, 8.5 |
| The bench's own cores | 1.4, 1.4, 1.4 | 2.4, 2.2, 2.1 |

**The feed takes 1.8 times as many updates, about the steady million, and does not carry the burst of three million.** The publishers fell behind in every run, and the answer age is over 1 s, so no wait here counts as meeting a target.
In two runs of three it took less than the steady rate, and had a takeover with no fault, whose cause we did not find.
The broadcaster's three stages filled 97% or more of the time in all but one of its 20 s samples: planning 48 to 56%, the commit 22 to 33% and applying 17 to 21%. Three to four of its threads were queued for a core.

**Terminals with 640 MB, snapshots and the slowest standing portfolio wait longer than before.** Pages got 64 to 120 Mbit/s of about 180 that the air has room for, so the air turned slowly.
A likely cause is that the terminals that hear all had not yet heard the whole market when these reads were asked, 60 to 95 s after power-on. We did not confirm it. The two commits carried different loads, so their waits do not compare like with like.

## 1,000 terminals through a killed broadcaster: 0.4.0 against 6c62d239

0.4.0 (04a0652c) generated the folder.

    build/kestrel-lab generate wide --out /tmp/wide --terminals 1000 --seconds 90 --tail-seconds 15 --seed 80418
    build/kestrel-lab bench /tmp/wide --terminals 1000 --per-core 1000 --kill-broadcaster-at 75 --json

**The host was disturbed.** The cores waited 671, 512, 487, 304, 200 and 201 s for it, in the order of the runs, so only the last pair ran under like conditions.
Every run was healthy, took all 2,153,999 updates, refused nothing, had one takeover and dropped no cache. "Open" means unanswered when the updates ran out, at 105 s.

| | 04a0652c | 6c62d239 |
|---|---|---|
| **Violations** | 0, 0, 0 | **1**, 0, 0 |
| Answers checked | 13,081, 17,792, 19,091 | 23,098, 26,244, 26,056 |
| % of the machine idle while they played, in each 10 s | 2-7, 4-7, 3-8 | 2-5, 3-4, 3-5 |
| 1,311 of new whole records, median, s | Open, open, 8.8 | Open, open, 21.2 |
| Their p99 | All open | All open |
| 1,304 of new prices, median; p99, s | 30.5, 0.20, 0.08; open, 16.4, 1.3 | 1.33, 0.65, 0.36; open, 31.8, 11.5 |
| 2,484 standing portfolios, median; p99, s | 2.82, 0.05, 0.02; open, 25.6, 1.2 | 0.64, 0.24, 0.11; open, open, 29.1 |
| 64 of prices from power-on, median, s | Open, 49.8, 30.5 | 66.8, 50.3, 32.7 |
| 36 of whole records from power-on, median, s | Open, open, 56.8 | All open |
| 445 snapshots, median, s | Open, 33.8, 11.1 | 44.7, 27.3, 13.4 |
| % of their attempts that aborted | 0.7, 4.9, 1.4 | 1.1, 1.7, 1.0 |
| `failover_s`: count | 547, 854, 922 | 650, 575, 689 |
| Its median; p99 | 0.98, 0.80, 0.77; 1.63, 0.98, 0.92 | 0.92, 0.78, 0.73; 6.91, 6.36, 2.41 |
| Acknowledgement, median; p99, ms | 218, 73, 46; 3,527, 601, 242 | 77, 56, 46; 615, 481, 1,041 |
| Send to readable, median; p99, s | 0.93, 0.33, 0.25; 11.9, 1.7, 1.3 | 0.45, 0.47, 0.32; 8.1, 7.0, 6.0 |
| Answer age, p99, s | 1.60, 0.83, 0.64 | 1.03, 1.34, 0.99 |
| `behind_s` | Not reported | 5.4, 5.4, 6.1 |
| A terminal's % of a core, with the lab's part | 2.4, 2.5, 2.7 | 2.6, 2.7, 2.7 |
| A terminal's memory, MB | 101, 100, 101 | 97, 99, 100 |
| Thousands of datagrams dropped at terminals' sockets | 543, 14, 6 | 324, 253, 161 |
| Packets that the bench's link lost for want of time | 0, 0, 0 | 2,360, 421, 1,368 |
| Gaps; those not repaired | 9,491, 1,584, 1,256; 13, 2, 13 | 9,336, 9,063, 7,804; 1, 2, 0 |
| `servers.cpu_share`; a server's memory, GB | 0.68, 0.74, 0.81; 1.17, 1.13, 1.08 | 0.59, 0.63, 0.65; 0.93, 0.93, 0.99 |

**A thousand terminals did not fit on this machine at either commit, and in the last two pairs 6c62d239 did worse.** The targets of 50 and 20 ms with half of the machine idle are missed by far.
Since the machine was full, a terminal's share of a core is what it got, and says little of what it needs.

The first run of 6c62d239 reported one broken promise, though no wrong answer:

    P5 at 78.318 s: terminal 690 missed version 2365 and opened no gap

That was 3.3 s after the kill. The recording was not kept, and we do not know whether the terminal or the checker was at fault.
We later tried to repeat it at a tenth of the size, with 40 terminals at 4% loss that were stopped for up to a second at a time. In a second run the link was stopped too,
and the kernel dropped 2% more. There were 62 takeovers and 3,473 gaps, and no such finding. The checker now prints its evidence with one.

## 1,000 terminals again: 0.4.0 against 6975ff5f

This followed [the second pass over a terminal's costs](terminal-costs.md) and [the larger sums](a-fifth-lost.md), and came before the plain index of keys and prices.
0.4.0 (04a0652c) generated one folder for each pair of runs, from the fresh seeds 91521, 91522 and 91523. Before the first run, 20 processes each wrote to 5 GiB of the machine's memory.

    build/kestrel-lab generate wide --out /tmp/wide --terminals 1000 --seconds 90 --tail-seconds 15 --seed SEED
    build/kestrel-lab bench /tmp/wide --terminals 1000 --per-core 1000 --kill-broadcaster-at 75 --json

The cores waited 196, 19, 15, 103, 51 and 112 s for their host, in the order of the runs. That favours 6975ff5f in the first pair, and 0.4.0 in the others.
Every run was healthy, broke no promise, refused nothing, had one takeover and dropped no cache. "Open" means unanswered when the updates ran out, at 105 s.

| | 04a0652c | 6975ff5f |
|---|---|---|
| Answers checked | 19,087, 20,021, 20,130 | 27,366, 28,197, 28,064 |
| **% of the machine idle** while they played, in each 10 s | 5-10, 5-16, 7-14 | **13-30, 8-27, 10-22** |
| About 1,300 of new whole records, median, ms | 3,010, 61, 105 | 17, 25, 41 |
| Their p95, s | Open, 1.95, 12.2 | 0.056, 0.14, 0.19 |
| **Their p99; slowest, s** | All open | **0.13, 0.31, 0.41**; 0.54, 0.68, 0.97 |
| About 1,200 of new prices, median, ms | 60, 19, 26 | 6, 8, 11 |
| **Their p99; slowest, s** | 1.18, 2.22, 0.56; 2.2, 3.1, 1.05 | **0.058, 0.38, 0.36**; 0.25, 1.5, 1.4 |
| About 2,500 standing portfolios, median; p99, ms | 16, 3.7, 5.4; 1,800, 1,280, 427 | 1.4, 1.9, 2.6; 33, 205, 191 |
| 62 to 73 of prices from power-on, median; slowest, s | 23.8, 17.4, 16.6; all open | 14.4, 14.8, 14.2; 18.9, 26.6, open |
| 22 to 34 of whole records from power-on, median; slowest, s | 54.2, 30.8, 27.4; all open | 27.4, 26.5, 26.3; all open |
| **100 hot watchlists from power-on,** median; p99, s | 7.5, 4.1, 4.2; 15.0, 11.5, 14.5 | **10.2, 10.1, 10.2**; 12.9, 14.4, 16.4 |
| About 130 snapshots of tuned-in terminals, p99, s | Open, open, 18.7 | 0.18, 0.50, 0.32 |
| % of all snapshots' attempts that aborted | 0.5, 0, 0 | 0, 0, 0 |
| `failover_s`: count | 947, 987, 919 | 975, 987, 978 |
| **Its median; p99** | 0.72, 0.71, 0.74; 0.89, 0.90, 0.91 | 0.70, 0.70, 0.95; **0.86, 1.23, 1.10** |
| Longest gap in acknowledgements, s | Not reported | 0.39, 0.40, 0.60 |
| Acknowledgement, median; p99, ms | 42, 34, 34; 242, 139, 152 | 28, 28, 30; 125, 59, 298 |
| Send to readable, median; p99, ms | 230, 181, 182; 1,129, 1,155, 824 | 147, 162, 166; 381, 516, 587 |
| Answer age, p99, s | 0.65, 0.57, 0.53 | 0.41, 0.48, 0.50 |
| `behind_s` | Not reported | 1.06, 0.10, 1.80 |
| A terminal's % of a core, with the lab's part and tuning in | 2.7, 2.7, 2.7 | 2.3, 2.4, 2.4 |
| The largest terminal's memory, MB | 101, 97, 97 | 89, 90, 91 |
| Datagrams dropped at terminals' sockets | 1,380, 2,447, 389 | 0, 2, 0 |
| Gaps; those not repaired | 1,329, 1,360, 1,365; 39, 2, 1 | 4,616, 5,046, 5,587; 1, 0, 0 |
| `servers.cpu_share`; a server's memory, GB | 0.78, 0.78, 0.80; 1.09, 1.06, 1.09 | 0.62, 0.65, 0.65; 0.90, 0.91, 0.92 |

**A thousand terminals now fit, and every first read of a tuned-in terminal was answered within 1.5 s. The targets of 50 and 20 ms, with half of the machine idle, are still missed.**
The broken P5 of the earlier runs did not come back, which does not show that its cause has gone.

Three figures are worse than in 0.4.0, and we traced none. A hot watchlist takes 10 s from power-on at the median, a failover's p99 was longer in two pairs, and terminals open about four times as many gaps.
Some reads from power-on, and in two runs of 6975ff5f a snapshot of a terminal that was still tuning in, stayed open. The tail of 15 s is shorter than a turn, so it may have been too short for terminals that started late.

`brief`, `registry`, `sealed` and an uncrowded `wide` were not run at this commit, nor was any loss above 1%.

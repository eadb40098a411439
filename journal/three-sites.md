# The consolidated feed on five servers at three sites

## What 32 cores showed

    lab/measure/scripts/large_runs.py consolidated OUT --seconds 95 --tail-seconds 32 --skew-ms=100

These are three runs of each commit, in turn, on 32 quiet cores. Three servers, 15 terminals and the bench shared them, and kept about 24 busy on average.
No run broke a promise or refused a write.

| | 0.6.0 | 3fec27ec | 0.6.0 again | 7766f197 |
|---|---|---|---|---|
| Thousands of updates taken a second, of 1,156 | 737, 790, 688 | All, in each | 891, 896, 694 | All, in each |
| Furthest behind, s | 42, 41, 45 | **8.3, 6.6, 7.0** | 39, 40, 43 | **7.8, 8.5, 5.7** |
| Takeovers with no fault | 1, 0, 1 | 0, 0, 0 | 0, 0, 2 | **0, 1, 1** |
| Acknowledgement: median; 99%, s | 3.2, 2.9, 3.4; 5.8, 6.0, 6.3 | 0.20, 0.18, 0.18; 1.8, 1.9, 2.6 | 2.7, 2.7, 3.0; 4.3, 5.0, 15 | 0.17, 0.27, 0.18; 1.8, 2.6, 2.2 |
| 26 reads of new prices, the slowest, s | 0.07, 0.06, 0.10 | **1.6, 3.4, 2.8** | 0.11, 0.06, 0.14 | **3.4, 1.5, 3.0** |
| 17 of whole records: median; slowest, s | 24, 22, 26; 27, 26, 30 | 20, 28, 16; **unanswered, 47, 46** | 32, 32, 19; 42, 37, 24 | 13, 15, 12; **23, 25, 20** |
| A server's peak memory, GB | 9.2, 9.3, 9.3 | 9.7, 9.7, 9.7 | 9.3, 9.4, 9.3 | 10.2, 9.9, 9.9 |
| Mbit/s of pages, outside the burst | 71 to 131 | 78 to 135 | 67 to 115 | 111 to 168 |

In the burst, about five of the broadcaster's threads queued for a core at any moment at 3fec27ec, and six or seven at 7766f197.

The last two columns are a later set of runs, in which those two builds took turns. At 7766f197 every read of whole records was answered, but two runs had a takeover with no fault, which we did not trace.
The cores waited 66 core seconds for the host in the first of those two, and under one in the other. The answer age's 99% was 2.1, 2.1 and 1.6 s, against 4.7, 4.8 and 4.4 s for 0.6.0.
Four of the five groups of terminals peaked at 103 to 114 MB, against 91 to 104 MB, and the fifth at 801 to 810 MB, against 732 to 747 MB.

## The question

One machine cannot answer these, since its servers, publishers and terminals take each other's cores, and share one disk and one kernel.

1. Do five servers with eight cores and a disk each carry the burst, over links of 1 Gbit/s with round trips of 8, 20 and 25 ms? Is the backlog of 7 s the design's, or the shared machine's?
2. If the broadcaster's site loses power in the burst, how soon do terminals get new versions, and is any acknowledged write lost or any answer mixed?
3. Can the lost servers rejoin under load, one of them with an empty disk, without stopping the others?

The smallest cluster that answers them has eight machines: the five servers, and one each for the publishers, the uplink and five terminals.

## How it was run

Seven AMD EPYC virtual machines had eight cores, and the terminals' had six. The servers stood as 2+2+1, and each site could send 1 Gbit/s to each other one. The publishers, the uplink and the terminals
stood at no distance from any server, and had no cap. All traffic passed through tunnels, which took 0.2 to 0.5 of a core on a server, and 0.8 on the uplink. The host took up to 1.4 cores from a server at times.
Clocks were set before each run, and drift by up to 8 ms in one. Everything but the air used TLS, which the runs on 32 cores do not.

    kestrel-lab generate consolidated --out wl --seconds 130 --tail-seconds 45 --terminals 5
    lab/measure/machines/trial.py prepare wl trial --seconds 130 --terminals 5 --servers a1 a2 b1 b2 c \
        --server-sites A A B B C --uplink up --sites desks

Then came `uplink --no-publishing`, `publish --ahead-mb 400` and `site`, for 170 s. The burst lasts from 80 s to 90 s. The first two runs had the workload's packets of 1,500 bytes, and the third had 9,000, to spare the tunnels.
In a run with a loss of power, the broadcaster's site was cut off at 83 s, and both of its servers then lost what they had not synced. They started again at 119 s, and one of them had an empty disk.

## The first two runs

These were at 8993a5a5, with [planning during the commit](planning-ahead.md). All eight publishers had ended on one server, since they connected while the others were starting.

| | No fault | A site loses power |
|---|---|---|
| Violations; answers checked; records read back from the five servers | 0; 1,482; 192,060 | 0; 1,214; 194,045 |
| **Thousands of updates taken a second**, of 1,118 | **460** | **315**, and about 200 without that site |
| Furthest behind, s | 100 | 128 |
| Updates refused | 1.2% | 8.0% |
| Acknowledgement: median; 99%, s | 5.5; 9.5 | 6.0; 17 |
| Takeovers with no fault | 1 | 0 |
| From the last block before the loss to new versions on the slowest terminal, s | | 0.86 |
| From its start until a server had caught up: with its disk; with an empty one, s | | 25; 36 |

So questions 2 and 3 had good answers, and question 1 had none: the standbys were three quarters idle, and the broadcaster had over a core to spare. We first blamed the version's budget, and then the publishers' link, and both guesses were wrong.
A server lets as many writes wait as it has lately answered in half a second. Between sites an answer took longer than that, so the window shrank its own measure, down to its floor. On one machine answers are quicker, and nothing had shown it.

**The question for a second cluster** is still the first one, with that window mended and the publishers spread: do five servers carry the burst, and how far behind are they at its end if a site is lost? Three servers already fill 32 cores, so five do not fit.

## The third run

This was on a second cluster, whose uplink had six cores, with the window mended and the publishers spread. Its hosts were busier: one standby lost 4.4 of its 8 cores throughout and synced ten times more slowly than the rest, and the publishers' machine lost up to 3.7.
We also timed the disks once during the run, and at 112 s handed the air from site B to etcd's leader at site A.

| | |
|---|---|
| Violations; answers checked; records read back | 0; 626; 190,850 |
| **Thousands of updates taken a second**, of 1,118 | **554** |
| Furthest behind, s | 100 |
| Updates refused | 6.3% |
| Acknowledgement: median; 99%, s | 3.2; 11 |
| Takeovers with no fault | 1, as the last writes drained |
| Versions a second; updates in each | 5 to 9; about 80,000 |
| The broadcaster's time: committing; planning or waiting for a plan | 40 to 80%; 15 to 55% |
| Its idle cores; a sound standby's | 1.2; 5.7 to 6.0 |
| Reads of whole records that had not ended 40 s after the last was asked | At least 1 of 16 |

## The answer

**Five servers at three sites do not carry `consolidated`, even outside its burst.** They take about half of it, where three servers on one machine take it all. They lose nothing, mix nothing, and are back on air within a second of losing a site.

- One entry is in flight at a time. An entry of about 1.2 MB goes whole to etcd's leader, and then whole to each follower, twice over each link between sites. That took 80 to 130 ms. At 15 bytes an update, it bounds the feed at 0.6 to 1 million a second, however many cores there are.
- The burst would put 360 Mbit/s of entries to each follower, and so 720 on the link to a site of two, beside the forwarded writes. It fits 1 Gbit/s only if entries stream, with several in flight, and the broadcaster stands beside etcd's leader. Neither is built.
- Moving the air to etcd's leader did not help by itself, in the one try.
- Both handovers with no fault came from the monitors, which lost about 0.16% at the uplink's socket, whoever sent.

Each figure is one run. The two clusters took 24 core-hours.

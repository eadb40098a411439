# Where the main job's time goes

This table is made before choosing what to speed up, and again after each big change.

## The method

    lab/measure/scripts/crowd.py brief --terminals 1000 --seconds 120 --tail-seconds 100 --kill-broadcaster-at 90 --late-share 0.3

Each run has 2 million records, 20,000 updates a second, 40 Mbit/s, caches of 64 MB and 1% loss, with three servers and real terminal processes on 32 quiet cores.
The brief's test has 1,000 terminals. The runs with 200 show the same job when terminals do not starve each other. Three terminals in ten are switched on late, and the broadcaster is killed at 90 s.
`wide` and `market` take a tail of 40 s, and valuations take `--valuations`. The shares of time are the kernel's own counts for each process, sampled every 10 s.

The limits are counted thus:

- **Whole records beyond the cache.** What the cache cannot hold must pass on the link: (market - cache + 7 MB) / (link - reports), which is 29 s for `brief`. The air's other duties make that about 37 s.
- **Whole records from power-on.** The same with an empty cache, about 41 s for `brief`.
- **Prices from power-on.** Keys and prices are 5.3 MB, or 1.2 s of the link. They air every 14 s, since airing them more often lengthens every read of whole records.
- **A read from the cache.** LMDB finds 500 plain prices in 1.1 ms.
- **A terminal's processor time.** Receiving, hashing, storing and mending the whole link takes 0.74% of a core.

## Before the speed work of 0.7.0

These are of dbdbcb66, one run each. None broke a promise or refused a write. Waits are in seconds, and "never" is a read that was open when the run ended.

| Run | Phase | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|
| `brief`, 1,000 | Prices from power-on | 213 | 1.2 | 39 | 85 | 149 | Never |
| | Whole records from power-on | 80 | 41 | 123 | Never | | |
| | New prices | 1,910 | 0.001 | 1.0 | 13 | 47 | Never |
| | **New whole records** | 1,950 | 29 | **99** | **Never** | | |
| `brief`, 200 | Prices from power-on | 41 | 1.2 | 14.8 | 15.6 | 16.4 | 16.4 |
| | Whole records from power-on | 18 | 41 | 61.5 | 63.0 | 63.1 | 63.1 |
| | New prices | 416 | 0.001 | 0.0045 | 0.0076 | 0.015 | 0.063 |
| | **New whole records** | 389 | 29 | **44.6** | **45.7** | **46.9** | **47.2** |
| `brief`, 200, valued | A valuation from power-on | 59 | 1.2 | 60.9 | 62.2 | 63.2 | 63.2 |
| | **A new valuation** | 805 | 0.001 | **45.6** | **47.1** | **48.5** | **49.6** |
| `market`, 200, valued | A valuation from power-on | 59 | | 22.6 | 23.4 | 24.0 | 24.0 |
| | A new valuation | 783 | 0.001 | 0.032 | 0.041 | 0.056 | 0.072 |
| `wide`, 1,000 | Whole records from power-on | 88 | | 21.9 | 25.1 | 38.7 | 38.7 |
| | New prices | 2,010 | 0.001 | 0.0094 | 0.048 | 0.23 | 1.3 |
| | New whole records | 2,220 | | 0.035 | 0.13 | 0.46 | 1.1 |
| `wide`, 200 | Whole records from power-on | 15 | | 21.6 | 22.6 | 22.6 | 22.6 |
| | New prices | 437 | 0.001 | 0.0036 | 0.0056 | 0.0082 | 0.028 |
| | New whole records | 470 | | 0.0093 | 0.016 | 0.023 | 0.031 |

The next table gives the percent of a core for one process, over the whole run and not only up to the 90%. The kernel's part is mostly sending and receiving.
Queuing is summed over a process's threads. A terminal sleeps for the rest, waiting for the air, and writes under 5 kB/s to disk.

| Run | A terminal: computing, kernel, queued | A server: the same | Its etcd: the same | Their disk, MB/s | The bench's link, in the kernel |
|---|---|---|---|---|---|
| `brief`, 1,000 | 2.3, 0.5, **72** | 38, 19, 136 | 9, 8, 86 | 6.5 | 57 |
| `brief`, 200 | 4.3, 1.5, 4.8 | 35, 16, 32 | 9, 10, 26 | 6.8 | 71 |
| `brief`, 200, valued | 6.5, 1.4, 14 | 37, 16, 55 | 10, 10, 37 | 6.4 | 70 |
| `market`, 200, valued | 3.6, 1.3, 4.0 | 41, 17, 38 | 9, 9, 28 | 4.0 | 60 |
| `wide`, 1,000 | 2.0, 0.3, 8.2 | 34, 17, 62 | 11, 10, 44 | 3.9 | 64 |
| `wide`, 200 | 3.1, 1.3, 3.8 | 31, 16, 31 | 10, 9, 25 | 4.1 | 58 |

### Why the last were last

- **`brief` with 1,000 is bound by the processor.** Terminals want about 6% of a core and get 2.8%. The kernel dropped 7.3 million datagrams, and the median read's terminal spent about 13 s of that read in gaps.
  The slowest tenth of the reads of prices spent 6.7 s in gaps, against 0.2 s for the rest. So each terminal must be given less to do.
- **`brief` with 200 waits for the link, and has almost no tail.** The last read took 1.5 s longer than the 90%. Of the slowest tenth, 69% were open when the broadcaster was killed, against 42% of the rest.
  The live code had 66% of the air, keys and prices 8%, reports 8%, sums and repair 11%, and the hot disk 2.5%. So only the air's shares can shorten it.
- **A valuation on `brief` waits for the air for no good reason.** Its prices are there in 5 ms, and it then waits a turn for fields that the cache has evicted.
- **A valuation on `market` computes** for 32 ms, which is seven times a read of its prices.
- **`wide` with 1,000 has a tail of queuing.** The machine was 9 to 28% idle, and the slowest tenth met no more gaps, faults or snapshots than the rest. Terminals queued for 3.5 times as long as they ran, since one batch of packets wakes many at once.

## After the first speed work of 0.7.0

Release 0.6.0 (bfdabda4) and 2ffdb78f took turns on 32 quiet cores, three times each, at full size. No run broke a promise or refused a write.
Later commits changed what a full cache gives up, and are not in these figures. Both builds played workloads from the later generator, through the later scripts.

    lab/measure/scripts/crowd.py wide --terminals 1000 --seconds 120 --tail-seconds 40 --kill-broadcaster-at 90 --late-share 0.3
    taskset -c 0-15 lab/measure/scripts/crowd.py memo --terminals 100 --seconds 120 --tail-seconds 80 --kill-broadcaster-at 90 --late-share 0.3
    taskset -c 16-27 lab/measure/scripts/crowd.py brief --valuations --terminals 70 --seconds 120 --tail-seconds 40 --kill-broadcaster-at 90 --late-share 0.3
    taskset -c 28-31 lab/measure/scripts/valuation_waits.sh build/kestrel build/kestrel-lab brief 1

`wide` ran alone, and the other three ran side by side. `--lab` named each build's bench. For `memo` and the valued `brief`, `--generator` named a wrapper that added `--seed` 7501, 7502 and 7503 in turn.
The bench of 0.6.0 has no valuations, so only the later `memo` runs had that neighbour. Their cores also waited longer for the host: 274, 167 and 64 core seconds, against 17 to 19.
The last command has one server, no loss and no kill.

Each cell has the three runs in order, in seconds. The bench of 0.6.0 gives no 90%, and we did not keep its counts or its last reads.

| Run | Phase | Build | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|---|
| `memo`, 100 | Prices from power-on | 0.6.0 | | 1.2 | 7.5, 3.8, 14.9 | | 16.2, 15.9, 16.7 | |
| | | After | 16, 17, 17 | | 2.5, 4.1, 15.3 | 15.4, 15.6, 16.1 | 16.5, 16.5, 16.3 | 16.5, 16.5, 16.3 |
| | Whole records from power-on | 0.6.0 | | 41 | 75.2, 74.3, 74.3 | | 76.1, 75.6, 75.5 | |
| | | After | 12, 11, 12 | | 66.5, 65.1, 64.7 | 70.8, 65.4, 65.6 | 72.3, 67.3, 66.0 | 72.3, 67.3, 66.0 |
| | New prices | 0.6.0 | | 0.001 | 0.0046, 0.0040, 0.0048 | | 0.014, 0.029, 0.012 | |
| | | After | 222, 194, 167 | | 0.0059, 0.0058, 0.0046 | 0.011, 0.010, 0.0075 | 0.021, 0.023, 0.012 | 0.023, 0.025, 0.014 |
| | **New whole records** | 0.6.0 | | 29 | 54.9, 55.1, 55.1 | | 56.4, 56.0, 56.2 | |
| | | After | 213, 190, 184 | | **46.9, 47.6, 46.9** | 48.0, 48.2, 47.6 | **84, 91, 110** | **Never, 94, never** |
| `brief`, 70, valued | A valuation from power-on | After | 20, 21, 20 | 1.2 | 15.2, 15.4, 15.1 | 16.3, 15.5, 15.4 | 16.4, 15.7, 15.9 | 16.4, 15.7, 15.9 |
| | **A new valuation** | After | 270, 300, 273 | 0.001 | **0.032, 0.026, 0.024** | 0.055, 0.041, 0.039 | 0.108, 0.092, 0.077 | 0.15, 0.12, 0.10 |
| `brief`, `kestrel value` | From power-on | 0.6.0 | 1 | 1.2 | | | | 59.1, 58.8, 58.7 |
| | | After | 1 | | | | | 15.1, 14.9, 15.1 |
| | Tuned in | 0.6.0 | 5 | 0.001 | 42.7, 42.4, 42.7 | | | 43.1, 43.0, 43.1 |
| | | After | 5 | | 0.056, 0.048, 0.046 | | | 0.070, 0.055, 0.047 |
| `wide`, 1,000 | Prices from power-on | 0.6.0 | | | 15.8, 14.6, 14.7 | | 38.2, 28.2, 31.0 | |
| | | After | 206 | | 15.0, 15.0, 15.1 | 15.7, 15.8, 15.8 | 16.2, 16.2, 16.1 | 16.3, 19.1, 22.8 |
| | Whole records from power-on | 0.6.0 | | | 30.7, 21.9, 22.0 | | 57.2, 41.0, 43.2 | |
| | | After | 88 | | 26.0, 26.0, 26.1 | 26.9, 26.7, 27.0 | 27.4, 27.3, 28.1 | 27.4, 27.3, 28.1 |
| | New prices | 0.6.0 | | 0.001 | 0.019, 0.011, 0.015 | | 0.50, 0.25, 0.41 | |
| | | After | 2,010 | | 0.0074, 0.0078, 0.0071 | 0.015, 0.017, 0.014 | 0.099, 0.078, 0.074 | 0.40, 0.61, 0.19 |
| | **New whole records** | 0.6.0 | | | 0.069, 0.035, 0.048 | | 0.91, 0.39, 0.78 | |
| | | After | 2,220 | | 0.028, 0.029, 0.026 | 0.055, 0.062, 0.054 | **0.24, 0.21, 0.16** | 0.85, 0.59, 0.46 |

The next table gives the percent of a core for one process, as the range of the three runs. A terminal writes under 5 kB/s to disk. The disk's column is the sum for a server and its etcd.

| Run | Build | A terminal: computing, kernel, queued | A server: the same | Its etcd: the same | Their disk, MB/s | The bench's link, in the kernel |
|---|---|---|---|---|---|---|
| `memo`, 100 | 0.6.0 | 3.9–4.3, 1.1–1.2, 10–12 | 35–43, 14–20, 45–62 | 8–10, 9–10, 31–35 | 7.0–7.3 | 25–28 |
| | After | 3.1–3.3, 0.7–0.8, 5.8–6.9 | 39–41, 18–21, 55–61 | 9, 9–10, 30–33 | 6.8–7.1 | 22–24 |
| `brief`, 70, valued | After | 3.6–4.0, 0.7–0.8, 6.0–7.3 | 35–41, 15–21, 48–66 | Not kept | 3.8–4.1 without etcd | 19–21 |
| `wide`, 1,000 | 0.6.0 | 2.0–2.1, 0.3–0.5, 8.5–15 | 34–36, 18, 65–74 | 11, 9–10, 44–58 | 3.8–4.0 | 55–63 |
| | After | 1.5–1.6, 0.3, 2.0–2.4 | 32–36, 18–21, 53–61 | 10–11, 10–11, 37–38 | 4.0–4.1 | 55–57 |

### The targets

Waits are at the 99%. A target also needs an answer age under 1 s, and we did not keep that figure. A terminal's processor time and memory include the bench's own loss model and recording.

| What | Target | 0.6.0 | After | Verdict |
|---|---|---|---|---|
| New whole records on `memo` | 47 s | 56.4, 56.0, 56.2 | 84, 91, 110 | **Missed, and worse than 0.6.0** |
| The same from power-on | 63 s | 76, 76, 76 | 72, 67, 66 | Missed |
| A valuation through the library | 10 ms | | 108, 92, 77 | Missed |
| The whole command, slowest of five | 50 ms | 43 s | 70, 55, 47 | Hit in one run of three |
| A valuation from power-on, at 1% loss | 17 s | | 16.4, 15.7, 15.9 | Hit |
| `wide` with 1,000: whole records | 50 ms | 914, 389, 780 | 241, 211, 160 | Missed |
| Its prices | 20 ms | 500, 254, 411 | 99, 78, 74 | Missed |
| Its machine's idle share, under full load | A third | 6–16%, 11–28%, 11–24% | 21–37%, 24–39%, 25–38% | Missed narrowly |
| A terminal's share of a core on `wide` | 1.5% | 2.9, 2.7, 2.7 | 2.3, 2.2, 2.2 | Missed |
| The same on `memo` | 2.5% | 6.0, 5.4, 5.8 | 4.4, 4.3, 4.2 | Missed |
| Its peak memory in the crowd of `wide` | 85 MB | 94, 92, 93 | 89, 88, 91 | Missed |
| The same on `memo` | 80 MB | 89, 90, 88 | 86, 88, 86 | Missed |
| Send to readable on `memo`: median; 99% | 22; 40 ms | 35, 31, 34; 92, 82, 85 | 34, 32, 31; 118, 80, 72 | Missed |
| Broadcaster lost, to new versions, on `memo` | 0.7 s | 0.61, 0.71, 0.65 | 0.67, 0.75, 0.59 | Hit in two runs of three |
| The same on the valued `brief` | 0.7 s | | 0.61, 0.63, 1.0 | Hit in two runs of three |
| The same on `wide`, with up to 0.25 s in which nobody asked | 0.7 s | 0.85, 0.89, 0.96 | 1.11, 0.91, 0.87 | Not shown |

We did not measure `consolidated`, `memo` or `brief` with 1,000 terminals, or the reads beside Redis.

### Why the last were last

- **`memo` is 8 s quicker for nine reads in ten, and has a tail that 0.6.0 had not.** Its 99% is about a whole further turn, and two runs ended with a read still open, 80 s or more after it was due.
  The slowest tenth spent 1.8 to 2.1 s in gaps, against 1.2 to 1.3 s for the rest, and 63 to 82% of them met the kill, against 42 to 50%.
  Parity fell from 20.1% of the air to 12.6%, and the largest group of fields rose from 46% to 53%. Terminals gave up 6, 7 and 16 gaps, where they had given up 3, 2 and 6. We did not trace the slow reads to any of these.
- **A valuation no longer waits for the air.** Its slowest tenth spent at most 20 ms in gaps on average, and none met the kill. Terminals queued for about 1.5 times as long as they ran, on 12 cores shared with the servers.
- **Standing portfolios on the valued `brief` had a 99% of 39, 41 and 41 s.** At dbdbcb66, with 200 terminals, it was 0.03 s. We did not look for the cause. On `memo` that figure fell from 12 to 13 s, to 1.7 to 4.8 s.
- **`wide` with 1,000 queues a quarter as long or less.** The kernel dropped no datagram at a terminal, where it had dropped 1,275, 33 and 582. In the third later run the bench's own link lost packets for want of time.
  The slowest tenth spent under 1 ms in gaps on average, and at most 1% of them met the kill. So the tail is not the air's, and we take it to be the queuing that remains.
- **Whole records from power-on on `wide` have a slower median,** 26 s against 22 s in two of the three runs of 0.6.0. Their 99% is much better.

## After the second speed work of 0.7.0

Release 0.6.0 (bfdabda4) and 79a212ec took turns on 32 quiet cores, three times each, at full size. No run of `memo` or the valued `brief` broke a promise, refused a write or dropped a datagram at a terminal.

    taskset -c 0-11 lab/measure/scripts/crowd.py memo --terminals 100 --seconds 120 --tail-seconds 80 --kill-broadcaster-at 90 --late-share 0.3
    taskset -c 12-23 lab/measure/scripts/crowd.py brief --valuations --terminals 70 --seconds 120 --tail-seconds 40 --kill-broadcaster-at 90 --late-share 0.3
    taskset -c 24-27 lab/measure/scripts/valuation_waits.sh build/kestrel build/kestrel-lab brief 1
    KESTREL_BUILD=$PWD/build taskset -c 28-31 lab/measure/scripts/crashes.py

All four ran side by side, with the later scripts and generator, and the crowds had the seeds 7501, 7502 and 7503. `memo` had 12 cores, where it had 16 above, so compare its two builds only with each other.
The valued `brief` ran on 79a212ec beside both builds, so that they had the same neighbour. It thus has six runs, two for each seed. The cores waited for the host for 3, 13 and 9 core seconds in the later build's turns, and for 1 to 2 in those of 0.6.0.

Each cell has the runs in order, in seconds.

| Run | Phase | Build | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|---|
| `memo`, 100 | Prices from power-on | 0.6.0 | 16, 17, 17 | 1.2 | 2.6, 3.0, 15.0 | | 16.4, 16.0, 17.2 | 16.4, 16.0, 17.2 |
| | | After | 16, 17, 17 | | 2.8, 4.2, 15.3 | 15.7, 15.5, 16.2 | 16.2, 16.2, 16.3 | 16.2, 16.2, 16.3 |
| | Whole records from power-on | 0.6.0 | 12, 11, 12 | 41 | 74.5, 74.2, 74.3 | | 75.9, 75.2, 75.3 | 75.9, 75.2, 75.3 |
| | | After | 12, 11, 12 | | 66.7, 64.6, 64.6 | 68.7, 67.4, 68.7 | 69.9, 68.6, 69.4 | 69.9, 68.6, 69.4 |
| | New prices | 0.6.0 | 222, 194, 167 | 0.001 | 0.0054, 0.0051, 0.0052 | | 0.014, 0.021, 0.012 | 0.026, 0.033, 0.017 |
| | | After | 222, 194, 167 | | 0.0051, 0.0059, 0.0057 | 0.0092, 0.010, 0.0090 | 0.020, 0.027, 0.013 | 0.091, 0.047, 0.022 |
| | **New whole records** | 0.6.0 | 213, 190, 184 | 29 | 55.2, 55.2, 55.2 | | 56.4, 56.0, 56.0 | 56.7, 57.4, 56.3 |
| | | After | 213, 190, 184 | | **49.3, 49.9, 49.8** | 50.6, 50.6, 50.6 | **53.5, 52.5, 51.1** | 54.7, 54.1, 53.4 |
| | Standing portfolios | 0.6.0 | 469, 454, 465 | 0.001 | 0.0013, 0.0013, 0.0012 | | 12.6, 11.6, 11.3 | 15.2, 14.7, 14.3 |
| | | After | 469, 454, 465 | | 0.0014, 0.0015, 0.0014 | 0.0032, 0.0037, 0.0033 | 2.1, 2.4, 1.4 | 5.4, 8.2, 4.7 |
| | Pinned reads of two steps | 0.6.0 | 51, 47, 46 | | 14.1, 2.9, 2.0 | | | Never, 110, never |
| | | After | 51, 47, 46 | | 12.2, 4.3, 1.8 | | | 105, never, never |
| `brief`, 70, valued | A valuation from power-on | After | 20 or 21 | 1.2 | 15.0, 15.3, 15.3, 15.3, 15.3, 15.3 | 16.6, 16.0, 15.6, 15.5, 15.5, 15.5 | As the last | 16.7, 16.2, 15.6, 15.6, 15.9, 15.9 |
| | **A new valuation** | After | 270 to 300 | 0.001 | **0.013, 0.014, 0.012, 0.015, 0.013, 0.013** | 0.020, 0.021, 0.018, 0.023, 0.020, 0.021 | 0.062, 0.052, 0.032, 0.035, 0.033, 0.030 | 0.074, 0.061, 0.053, 0.053, 0.067, 0.062 |
| | Standing portfolios | After | 322 to 333 | 0.001 | 0.0010 to 0.0013 | 0.0029 to 0.0043 | 0.11, 0.070, 0.15, 0.046, 0.077, 0.038 | 2.5, 1.7, 1.3, 1.3, 5.9, 5.9 |
| `brief`, `kestrel value` | From power-on | 0.6.0 | 1 | 1.2 | | | | 59.0, 58.9, 59.1 |
| | | After | 1 | | | | | 15.0, 14.9, 14.9 |
| | Tuned in | 0.6.0 | 5 | 0.001 | 42.8, 42.6, 42.7 | | | 43.3, 43.1, 43.2 |
| | | After | 5 | | 0.035, 0.037, 0.031 | | | 0.039, 0.038, 0.035 |
| `crashes.py` | A crashed majority starts, to an acknowledgement | 0.6.0 | 3 | | | | | None came in 15 s |
| | | After | 3 | | 4.2, 4.7, 4.1 | | | 4.5, 4.9, 4.6 |

The next table gives the percent of a core for one process, as the range of the runs. A terminal writes under 5 kB/s to disk.

| Run | Build | A terminal: computing, kernel, queued | A server: the same | Its etcd: the same | Their disk, MB/s | The bench's link, in the kernel |
|---|---|---|---|---|---|---|
| `memo`, 100 | 0.6.0 | 2.4–2.6, 0.4, 1.2–1.3 | 36–37, 14–15, 35–37 | 8–9, 9, 24–26 | 7.0–7.1 | 19 |
| | After | 2.0–2.1, 0.4, 0.9–1.0 | 35–44, 15–18, 34–45 | 8–9, 9, 24–27 | 6.8–7.1 | 18–19 |
| `brief`, 70, valued | After | 3.8–4.3, 0.7, 5.6–6.6 | 35–41, 15–19, 48–62 | 8–9, 9, 30–34 | 6.2–6.7 | 17–19 |

### The targets

Waits are at the 99%. The answer age's 99% met its target of 1 s in every run. On `memo` it was 0.35, 0.33 and 0.33 s for 0.6.0, and 0.32, 0.33 and 0.33 s after. On the valued `brief` it was 0.55 s in the first run, and 0.33 to 0.34 s in the rest.

| What | Target | 0.6.0 | After | Verdict |
|---|---|---|---|---|
| New whole records on `memo` | 47 s | 56.4, 56.0, 56.0 | 53.5, 52.5, 51.1 | Missed |
| The same from power-on | 63 s | 76, 75, 75 | 70, 69, 69 | Missed |
| A valuation through the library | 10 ms | | 62, 52, 32, 35, 33, 30 | Missed |
| The whole command, slowest of five | 50 ms | 43 s | 39, 38, 35 | Hit |
| A valuation from power-on, at 1% loss | 17 s | | 16.7, 16.2, 15.6, 15.6, 15.9, 15.9 | Hit |
| A terminal's share of a core on `memo` | 2.5% | 3.3, 3.3, 3.1 | 2.65, 2.78, 2.66 | Missed |
| The same on the valued `brief` | | | 5.2, 5.4, 5.2, 5.7, 5.3, 5.4 | |
| Its peak memory on `memo` | 80 MB | 93, 94, 89 | 88, 88, 87 | Missed |
| The same on the valued `brief` | | | 88, 88, 90, 88, 87, 87 | |
| Send to readable on `memo`: median; 99% | 22; 40 ms | 74, 74, 74; 273, 270, 268 | 104, 104, 107; 287, 289, 291 | **Missed, and worse than 0.6.0** |
| The same on the valued `brief` | | | 29, 30, 29, 31, 31, 29; 180, 74, 68, 71, 75, 74 | |
| Broadcaster lost, to new versions, on `memo`: median; 99% | 0.7 s | 0.90, 0.63, 0.63; 1.06, 0.81, 0.83 | 0.68, 0.64, 0.66; 0.87, 1.01, 0.85 | Missed at the 99% |
| The same on the valued `brief`, at the 99% | 0.7 s | | 1.08, 0.58, 0.63, 0.61, 0.64, 0.59 | Hit in five runs of six |

We did not measure `wide`, or any crowd of 1,000, again. [The runs of `consolidated`](three-sites.md#what-32-cores-showed) have their own page.

### Why the last were last

- **No new read of whole records on `memo` takes a further turn now, and none was left open.** The median is about 5.5 s quicker than in 0.6.0, and 2 to 3 s slower than at 2ffdb78f.
  Of the slowest tenth, 79 to 100% met the kill, against 41 to 47% of the rest. They spent 1.5 to 1.9 s in gaps, against 1.2 to 1.4 s. Terminals gave up 3, 5 and 8 gaps, against 4, 6 and 7 in 0.6.0.
- **The slowest pinned reads on `memo` take over 100 s in both builds.** In two runs of each build at least one was still open at the end, which came 80 s after the last read was asked. These runs do not show that those would have ended.
- **Updates on `memo` become readable 30 ms later than in 0.6.0 at the median,** in all three runs. [The cause was the bench's idle terminals](three-regressions.md#send-to-readable-on-memo), as we found later. The slowest update took 0.67, 0.76 and 2.6 s, against 0.88, 0.70 and 8.3 s.
  Release 0.6.0 itself took over twice as long as in the runs on 16 cores, and its terminals used little more than half of the processor time. We do not know why. So most of the fall in a terminal's share since those runs is not the product's gain.
- **New prices on `memo` have a slightly longer tail than in 0.6.0** in each pair of runs, by 1 to 6 ms at the 99%. We did not trace that either.
- **A valuation takes about half as long as at 2ffdb78f.** Its slowest tenth spent 4 to 17 ms in gaps on average, against under 0.1 ms for the rest, and none met the kill.
  Of that tenth, 7 to 19% ran beside a pinned read, against 2 to 4% of the rest. Terminals still queued for about 1.25 times as long as they ran.
- **Standing portfolios on the valued `brief` have a 99% of at most 0.15 s,** where it was about 40 s.

### What now stands in the way

- New whole records on `memo` wait for the link. Nine in ten end within 50.6 s, so even the median needs a shorter turn to reach 47 s. The largest group of fields has 54% of the air, parity 13%, reports 12% and repair 5%.
- Send to readable on `memo` is the clearest loss against 0.6.0, and has [since been traced](three-regressions.md#send-to-readable-on-memo) to the bench.
- A valuation's median is 12 to 15 ms, which is still above the target for its 99%.
- A terminal on `memo` needs up to a tenth less processor time and memory.

## The release

Release 0.6.0 (bfdabda4) and 1108e8b0 took turns on 32 cores, three times each, at full size, with the seeds 91731 to 91733, which nobody had played before. **No run broke a promise.**

    lab/measure/scripts/release_runs.py --seed SEED --lab LAB brief/loss1:4 memo/loss1:4 memo-ragged/loss1:4 registry/loss1:4 wide/loss1:5
    lab/measure/scripts/release_runs.py --seed SEED --lab LAB wide/crowd:32

Beside the first command ran `valuation_waits.sh` and udpcast on three cores each. The last five had `brief/valued` in the later build's turns, and its `interface_runs.py` in those of 0.6.0.
So the machine was full, and each cell's 32 terminals competed with its servers. That is harsher than the runs above, and it shows in every wait of milliseconds.

**The third run of 0.7.0 waited 1,909 core seconds for the host,** an eighth of its time. Its other two waited 26 and 102, and those of 0.6.0 waited 12, 47 and 245.
In that run three cells had takeovers with no fault, two had writes refused, and the answer age's 99% was 1.3 to 11 s, so it counts for no target. We take the host to be the cause, and did not prove it.
In all other runs nothing was refused, and that age was under 1 s.

Each cell has the three runs in order, in seconds. With fewer than 100 reads in a run, its 99% is its slowest.

| New whole records | Reads | Build | Half | 99% | From power-on, the slowest of 2 to 10 | Snapshots that aborted, of 30 to 38 |
|---|---|---|---|---|---|---|
| `wide` | 66, 95, 66 | 0.6.0 | 0.022, 0.025, 0.030 | 0.11, 0.095, 0.096 | 21.9, 21.8, 22.9 | 0, 0, 0 |
| | | 0.7.0 | 0.020, 0.019, 0.12 | 0.11, 0.067, 25 | 26.0, 26.3, 41.4 | 0, 0, 0 |
| `registry` | 111, 152, 134 | 0.6.0 | 12.5, 12.7, 18.2 | 15.6, 17.3, 23.2 | 47.2, 48.8, 63.7 | 0, 0, 0 |
| | | 0.7.0 | 9.6, 6.7, 55 | 12.2, 8.7, 109 | 39.2, 29.3, 135 | 0, 0, 0 |
| `brief` | 58, 80, 72 | 0.6.0 | 44.6, 45.0, 46.4 | 49.4, 48.7, 50.4 | 62.1, 62.5, 61.9 | 0, 0, 0 |
| | | 0.7.0 | 44.5, 44.3, 89 | 45.5, 47.7, never | 61.6, 63.5, never | 0, 0, 0 |
| `memo` | 58, 80, 72 | 0.6.0 | 55.0, 55.2, 55.6 | 61.4, 58.1, 86.7 | 75.7, 75.5, 74.5 | 0, 0, 0 |
| | | 0.7.0 | 46.5, 46.4, 79 | 49.0, 51.5, never | 65.2, 65.2, 150 | 0, 0, 0 |
| `memo-ragged` | 58, 80, 72 | 0.6.0 | 64.7, 66.1, 66.8 | 76.3, 73.5, 79.4 | 89.6, never, 153 | 2, 2, 2 |
| | | 0.7.0 | 58.1, 58.2, never | 69.6, 65.3, never | 79.9, 84.6, 138 | 1, 4, 0 |

A snapshot that was still open at the end counts as not aborted. In the first two runs, a terminal of those cells took 3.8 to 4.4% of a core, against 4.9 to 5.4% in 0.6.0, and peaked at 89 to 98 MB, against 88 to 99.

| Valuations on `brief` | Count | Half | Slowest |
|---|---|---|---|
| Through the library | 111, 152, 134 | 0.023, 0.023, 0.085 | 0.14, 0.13, 1.3 |
| From power-on | 10 each | 15.4, 15.3, 17.1 | 15.5, 15.7, 36.3 |
| The command, tuned in | 5 each | 0.036, 0.036, 0.114 | 0.041, 0.047, 0.129 |
| The same in 0.6.0 | 5 each | 43.6, 43.7, 43.4 | 44.1, 44.3, 44.0 |

| 1,000 terminals, through a kill | Build | Whole records: half; 99% | Prices: half; 99% | New versions, 99% | Least idle | Share of a core; MB | Datagrams dropped |
|---|---|---|---|---|---|---|---|
| `wide`, about 1,100 and 1,000 reads | 0.6.0 | 0.086, 0.059, 0.14; 1.5, 0.81, 3.7 | 0.025, 0.018, 0.051; 0.96, 0.50, 1.9 | 0.85, 0.87, 0.91 | 5, 10, 5% | 3.2, 2.9, 2.9%; 93, 93, 93 | 1,390, 1,410, 17,400 |
| | 0.7.0 | 0.030, 0.029, 2.1; 0.25, 0.43, never | 0.0078, 0.0074, 0.27; 0.086, 0.13, 7.4 | 0.93, 0.88, 1.5 | 20, 18, 2% | 2.4, 2.4, 2.6%; 88, 91, 99 | 0, 0, 102,000 |
| `memo`, 974 and 992 reads, one run | 0.7.0 | **Never** | 0.037; 0.63 | 0.89 | 6% | 2.7%; 96 | 247 |

The tail of `wide` was only 15 s, which is less than a read from power-on needs, so some of those stayed open in every run of both builds. That of `memo` was 75 s.
udpcast gave no figure: each of its six runs passed our limit of 290 s.

### Bad weather and the servers

These are of d7a798a4, with the seeds 91741 to 91743. No run broke a promise or refused a write. Only the servers' cases took turns with 0.6.0.

    lab/measure/scripts/release_runs.py --seed SEED registry/loss1:8 brief/valued20:5 brief/valued-fade:5 wide/loss20:6
    lab/measure/scripts/release_runs.py --seed SEED memo/{loss10,loss20,bursts,prices30}:4 brief/{loss10,loss20,bursts}:4
    lab/measure/scripts/release_runs.py --seed SEED --lab LAB {brief,burst,chains}/servers:8

The first run of the first command, with the first of 0.6.0's servers, waited 1,659 core seconds for the host. The other turns waited 14 to 143.
The answer age's 99% was under 1 s, but for 1.03 s in the third `memo/bursts` and 1.7 s in that run of 0.6.0's `burst`. A read that "never" ended had waited for at least 100 s, or 80 s with a tail of that length.

| Cell | Reads | Half | Slowest | From power-on, the slowest of 3 to 10 |
|---|---|---|---|---|
| `registry/loss1` | 117, 135, 141 | 7.9, 5.4, 5.5 | 13.8, 6.3, 6.6 | 44.2, 23.4, 25.7 |
| `memo/prices30` | 62, 62, 74 | 44.0, 43.2, 42.0 | 49.2, 47.0, 50.2 | 62.3, 62.2, 67.3 |
| `memo/bursts` | The same | 67, 65, 63 | Never, 137, never | Never, 150, never |
| `brief/bursts` | The same | 63, 60, 59 | Never | 168, 159, 83 |
| `loss10` and `loss20`, on `brief` and `memo` | The same | **Never** | | Never |
| `wide/loss20` | 65, 75, 71 | 3.4, 0.55, 0.37 | 48.5, 5.8, 5.6 | 104, 39.9, 39.7 |
| `brief/valued20` | 117, 135, 141 | 0.16, 0.084, 0.089 | 28.4, 0.97, 1.6 | 105, 56.4, 56.0 |
| `brief/valued-fade`, with the time in the fade | The same | 0.093, 0.029, 0.033 | 14.8, 15.8, 14.7 | 34.7, 30.5, 23.5 |
| The same, from the fade's end | 22, 23, 23 | 0.3, 5.7, 5.7 | 1.1, 7.7, 7.7 | |

**The cells at 10% and 20% loss on `brief` and `memo` did not play the link that the targets mean.** Those workloads keep their weather `mostly-bursts` when `--loss` rises, and the bench declares only the loss between bursts.
So the servers were told of 2.2% and 4.8%, while terminals also lost bursts of 30 ms every 0.38 and 0.19 s. We saw that only afterwards. The cases need `--weather clear`.
The runs show that whole records do not come on such a link when it is declared so. They say nothing about steady loss that is declared, and we did not play 0.6.0 there.

udpcast took 34 s at the median and 42.5 s at worst for 20 reads of `wide`, in passes of 21.8 s for 96 MB. On `memo` and `brief` it gave no result in 520 s.
All twelve receivers lost the last pass of each, with 18 and 21 packets missing from a stripe that mends 10. We did not try stronger FEC. Each was one run, and that of `memo` met the busy host.

| Milliseconds | Build | Acknowledgement: half; 99% | Send to readable: half; 99% | Kill to new versions, s |
|---|---|---|---|---|
| `brief` | 0.6.0 | 36, 23, 21; 379, 39, 37 | 40, 27, 25; 134, 103, 103 | 0.63, 0.67, 0.63 |
| | 0.7.0 | 21, 23, 21; 37, 37, 37 | 25, 27, 26; 58, 84, 81 | 0.59, 0.59, 0.58 |
| `burst` | 0.6.0 | 35, 24, 27; 1,550, 79, 75 | 79, 52, 49; 1,600, 101, 103 | 0.60, 0.58, 0.58 |
| | 0.7.0 | 24, 26, 23; 63, 62, 65 | 48, 49, 46; 77, 76, 76 | 0.62, 0.58, 1.04 |
| `chains` | 0.6.0 | 38, 24, 24; 463, 136, 128 | 59, 36, 35; 313, 218, 167 | 0.65, 0.60, 0.58 |
| | 0.7.0 | 23, 22, 23; 129, 123, 119 | 34, 34, 34; 160, 152, 167 | 0.63, 0.61, 0.58 |

These cover whole runs, with the kill, which came just after the burst. No cache was dropped. The servers of 0.6.0 had udpcast beside them in two runs, on other cores.

### Every target

The figures leave out the two runs that met a busy host.

| Row | Target | 0.7.0 | Verdict and cause |
|---|---|---|---|
| A valuation through the library | 10 ms | 125, 132 | Missed. It computes for about 12 ms, and then queues for a shared core. |
| The whole command | 50 ms | 41, 47 | Hit, in five commands a run |
| The same at 20% loss, and from power-on | 50 ms, 20 s | 0.97 to 1.4 s, 56 s | Missed with that loss mostly in bursts. Steady loss was not measured. |
| After a fade of 10 s | 6 s | 7.7, 7.7 | Missed, and not traced. The median is 5.7. |
| From power-on at 1% | 17 s | 15.5, 15.7 | Hit |
| Snapshots that abort | Under 1% | 0 of 196 on `wide`, `registry` and `memo` | Hit on few samples. `market` was not measured. |
| Whole records on `wide` | 10 ms | 113, 67 | Missed. Decoding alone takes about 11 ms. |
| On `registry` | 4.7 s | 6.1, 6.6 on eight cores, and 12.2, 8.7 on four | Missed, and not traced. It depends on the cores. |
| On `brief` | 45 s | 45.5, 47.7 | Missed narrowly. The median waits for the link. |
| On `memo` | 47 s | 49.0, 51.5 | Missed, likewise |
| On `memo-ragged` | 58 s | 69.6, 65.3 | Missed. [Its old values take more air.](declared-link.md#what-is-left) |
| From power-on, on the first four | 16, 24, 61, 63 s | 26, 26, 64, 65 | Missed. `wide` is 4 s slower than in 0.6.0, which we did not trace. |
| Prices every 30 s, on `memo` | 42 s | 49.2, 47.0, 50.2 | Missed. The median gains 2 to 4 s. |
| Bursts of 200 ms, on `brief` and `memo` | 62 s | 137, or never | Missed. We take the slowest to have lost pages past mending, [as in the grid](declared-link.md#a-fleet-in-mixed-weather). |
| 20% loss on `wide` | 1 s | 5.8, 5.6 | Missed, and not traced |
| 10% and 20% loss on `brief` and `memo` | 53 to 82 s | | Not measured with the link declared |
| The table's other cells, and `sealed` | | | Not measured |
| 1,000 of `wide`: whole records, prices, idle | 50 ms, 20 ms, a third | 253 and 433, 86 and 127, a fifth | Missed, by queuing for cores |
| 1,000 of `memo` | Every read ends | Most do not | Missed. Terminals want about 4% of a core, and get 2.7%. |
| A terminal's share of a core: fitting, beyond the cache | 1.5%, 2.5% | 2.4% in the crowd, 4% | Missed. The figures include the bench's loss model and recording. |
| Its peak memory | 80 MB, 85 in a crowd | 89 to 98, 88 to 96 | Missed, with the same addition |
| New prices beside Redis: 1, 500, 50,000 | 1, 0.5, 0.5 times | 3.5, 1.5, 0.8 | Missed. These reads pass through a daemon and decode pages. |
| The start of a command | 10 ms | 17 to 18, with a read of one key | Missed, and not traced |
| A watched read of 50,000 in Python | 1 ms | Medians of 0.69, 0.44, 0.86. The slowest of five took 1.0, 1.3, 40. | Hit at the median only |
| Send to readable | 22, 40 ms | 25 to 27, 58 to 84 | Missed. [The wait for a version and the weather](three-regressions.md#send-to-readable-on-memo) set it. |
| The same in a burst | 80 ms | 77, 76, 76 | Hit over the whole run. The burst was not timed alone. |
| The same beside large batches | 80 ms | 160, 152, 167 | Missed, and not traced |
| Broadcaster lost | 0.7 s | 0.58 to 0.63, and once 1.04 | Hit in eight runs of nine. Not measured at peak. |
| `consolidated`, at 7766f197: updates taken | All, at most 2 s behind | All, 5.7 to 8.5 s behind | [Missed.](three-sites.md#what-32-cores-showed) The broadcaster's threads queue for cores. |
| Its takeovers with no fault | None | 0, 1, 1 | Missed, [probably by the bench's link](three-regressions.md#takeovers-with-no-fault) |
| Its new prices, and whole records | 0.1 s, 20 s | 1.5 to 3.4, 20 to 25 | Missed. The burst's reports evict prices. |
| A server's memory | 8 GB | 9.9 to 10.2, in two minutes | Missed |
| Five servers at three sites | 3 s, and 5 s behind | 0.86 s, and over 100 s behind | [Missed.](three-sites.md#the-answer) One entry is in flight at a time. |
| Its other rows: the most sustained, time for an update, send to readable, the pages' air, a terminal's cores, a restart | | | Not measured for the release |
| A majority returns from crashes | 5 s | 4.5 to 4.9 at 79a212ec | Hit |
| The other rows of failures | | | [Measured only on small feeds](failures-of-0.7.0.md), with some misses |

## 0.7.0 on separate machines

`lab/measure/machines/trial.py` played 0.7.0 (b725ed99) once on 12 virtual machines: three servers, an uplink, and eight sites of eight cores and 125 terminals. The market was like `memo`, and took 176 MB on air.
Reads were asked for 240 s, and the broadcaster lost power at 147 s. Every read ended, and none of 259,126 answers broke a promise. The host withheld two fifths of one standby's time, and a ninth of the successor's.

| Seconds | Count | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|
| Prices from power-on | 46 | 1.2 | 15.5 | 15.8 | 16.4 | 16.4 |
| Whole records from power-on | 54 | 39 | 68.8 | 73.3 | 88.1 | 88.1 |
| New prices | 8,485 | 0.001 | 0.005 | 0.014 | 0.047 | 0.20 |
| **New whole records** | 8,451 | 26.5 | **47.5** | **52.9** | **53.8** | **127.7** |
| Snapshots of two steps | 1,161 | | 45.4 | 52.7 | 80.2 | 99.9 |

| Percent of a core | Computing | In the kernel | Queued | Disk, MB/s |
|---|---|---|---|---|
| A terminal | 2.3 to 3.2 | 0.3 to 0.4 | 0.9 to 2.7 | 0.003 |
| The successor | 53 | 16 | 28 | 3.2 |
| Each other server | 18 | 9 to 14 | 10 to 75 | 4 to 6 |
| Each etcd | 8 to 10 | 8 to 17 | 9 to 72 | 3.8 to 4.0 |

Nine reads in ten waited only for the link, which gave 52% of its air to the fields that they lacked. Sums took 14%, keys and prices 13%, reports 10%, repair 4%, headers and manifests 4%, and hot records 2%.
Nearly all of the slowest tenth met the takeover, which cost them 5 s. The last five lost a whole turn, at a time when the link dropped 2,297 packets in a bunch. So the speed work of 0.8.0 went to the tail.

## The speed work of 0.8.0

In each table, 0.7.0 and a later commit took turns on 32 cores, three times each, at full size. Both played the same workloads through the later scripts, with seeds that nobody had tuned to. For the cells with bunches, the bench of 0.7.0 had ccf3ef32 added.
Each cell has the three runs in order, and waits are in seconds. No run broke a promise or refused a write. "Open" is a read that was unanswered when the run ended. With under 100 reads in a run, the 99% is the slowest.

### Stalls, bunches and a killed broadcaster

    lab/measure/scripts/release_runs.py --seed SEED --lab LAB memo/{calm,kill,bunches,stall-terminals,stall-servers,stall-rarely,stall-all}:4 brief/servers:4

Each cell of `memo` has 16 terminals, whose reads fall due between 60 and 90 s, and the run goes on for 110 s more. Stalls begin at 30 s. They take 20 to 300 ms for a quarter of the time, or 0.2 to 0.7 s for 3% of it. The kill comes at 92 s, when every read is open.

**Before.** ccf3ef32 has the round's first bug fixes, and none of its speed work. The seeds were 8101 to 8103, with 17, 21 and 25 reads. The host withheld 30, 108 and 38 core seconds of about 7,200 from 0.7.0, and 9, 12 and 201 from ccf3ef32.

| New whole records | 0.7.0: half | Slowest | Takeovers | ccf3ef32: half | Slowest | Takeovers |
|---|---|---|---|---|---|---|
| No fault | 46.1, 46.5, 45.5 | 48.7, 46.9, 47.2 | 4, 0, 0 | 45.4, 46.4, 45.6 | 45.9, 48.0, 46.6 | 0, 1, 0 |
| A kill | 50.2, 50.9, 50.6 | 50.7, 51.2, 54.2 | 3, 1, 1 | 50.4, 49.2, 51.1 | 50.8, 50.9, 51.6 | 1, 2, 1 |
| Eleven bunches | 72, 54, 54 | 88, 116, 115 | 10, 9, 10 | 72, 55, 52 | 88, 115, 115 | 7, 9, 9 |
| Terminals stalled | 101, 93, 102 | 112, open, 109 | 2, 0, 0 | 68, 88, 102 | 109, 108, 110 | 0, 0, 0 |
| Servers stalled | 73, 83, 72 | 78, 85, 108 | 5, 0, 1 | 73, 82, 73 | Open, 106, 83 | 4, 3, 1 |
| Servers stalled for 3% | 53, 53, 54 | 54, 108, 57 | 11, 12, 5 | 53, 54, 55 | 53, 55, 85 | 9, 11, 8 |
| Everything stalled | Open | Open | 6, 1, 1 | 128, open, open | Open | 3, 2, 1 |

So the bug fixes cost nothing that shows here. It was our mistake to put eight feeds on one disk. Acknowledgements took 0.36 to 3.6 s at the 99% in both builds.
In the first run of 0.7.0 and the second of ccf3ef32, every feed had answers 3 to 4 s old, and we take that for a stall of the disk. From here on the cells of `memo` kept their files in memory, with `TMPDIR=/dev/shm`.

**After.** dd300046 has all the speed work. The seeds were 8401 to 8403, with 21, 23 and 21 reads. The host withheld 205, 384 and 195 core seconds from 0.7.0, and 497, 193 and 3 from dd300046. Only that last run was quiet.

| New whole records | 0.7.0: half | Slowest | Takeovers | dd300046: half | Slowest | Takeovers |
|---|---|---|---|---|---|---|
| No fault | 47.5, 47.6, 46.4 | 47.9, 48.0, 46.7 | 2, 0, 0 | 48.1, 46.5, 46.3 | 48.6, 46.8, 46.6 | 1, 0, 0 |
| A kill | 51.9, 52.5, 50.6 | 52.5, 95, 51.9 | 1, 1, 1 | 54.1, 50.8, 50.4 | 56.3, 51.9, 50.7 | 1, 1, 1 |
| Eleven bunches | 53, 53, 56 | 81, 54, 125 | 11, 11, 9 | 49.2, 49.3, 50.0 | **50.9, 49.9, 51.0** | 0, 0, 0 |
| Terminals stalled | 96, 100, 96 | Open | 1, 0, 0 | 47.2, 47.4, 46.5 | **48.0, 48.6, 47.2** | 0, 0, 0 |
| Servers stalled | 75, 77, 80 | 80, 78, 83 | 1, 0, 1 | 69, 72, 69 | 72, 73, 72 | 0, 0, 0 |
| Servers stalled for 3% | 55, 54, 53 | 57, 89, 101 | 16, 9, 14 | 52.6, 49.4, 48.6 | 52.9, 50.0, 49.3 | **0, 0, 0** |
| Everything stalled | Open | Open | 6, 2, 2 | 75, 75, 68 | **79, 92, 75** | 2, 1, 0 |

The rare stalls went on until the last read ended, which was for 139 to 173 s in 0.7.0, and for 110 to 114 s afterwards.

| In the same runs | 0.7.0 | dd300046 |
|---|---|---|
| The slowest new prices with no fault, in ms | 20, 23, 28 | 41, 148, 15 |
| A terminal's share of a core with no fault, in percent | 4.1, 4.6, 4.3 | 4.5, 4.3, 4.0 |
| From the kill to new versions on `memo`, the slowest | 0.65, 0.64, 0.65 | 0.69, 0.70, 0.59 |
| The same on `brief` | 0.70, 0.59, 0.63 | 0.62, 0.58, 0.59 |
| Acknowledgement on `brief`, on four cores of the full machine: half, in ms | 28, 32, 29 | 46, 33, 25 |
| Its 99% | 5,910, 555, 1,010 | 1,690, 359, 291 |
| A valuation from power-on on `brief`, the slowest of 9 to 11 | 15.4, 15.8, 15.6 | 15.6, 15.8, 15.6 |

We did not trace those slow acknowledgements. With eight cores, on a machine that is half idle, both builds take about 39 ms, as the next table shows.

### Declared links, valuations and the servers

    lab/measure/scripts/release_runs.py --seed SEED --lab LAB brief/servers:8
    TMPDIR=/dev/shm lab/measure/scripts/release_runs.py --seed SEED --lab LAB --first-core 8 memo/calm-{loss10,bursts}:4 brief/valued:5
    taskset -c 21-23 lab/measure/scripts/valuation_waits.sh build/kestrel LAB brief 1
    kestrel-lab generate consolidated --out DIR --seed SEED --scale 0.1 --seconds 95 --tail-seconds 32 --terminals 5
    taskset -c 24-31 lab/measure/scripts/crowd.py DIR --lab LAB --skew-ms=100

These ran side by side, with the seeds 8301 to 8303. The commit 1060fcd9 lacks two late changes: to how a stalled sender slows its disks, and to when a terminal waits for a hole's rows.
The host withheld 1, 2 and 7 core seconds from 0.7.0, and 26, 1 and 1 from 1060fcd9. The later script of the whole command does not run on 0.7.0.

| | Count | 0.7.0: half | Slowest | 1060fcd9: half | Slowest |
|---|---|---|---|---|---|
| Whole records at a steady 10% loss, declared | 33, 22, 21 | 54.9, 54.8, 54.7 | 55.3, 55.3, 55.2 | 53.2, 52.9, 52.9 | 54.2, 53.3, 53.3 |
| In bursts of 200 ms, declared | The same | 61.1, 62.1, 62.0 | 62.7, 63.1, 63.4 | 59.1, 58.9, 58.9 | 62.3, 63.4, 63.1 |
| A valuation through the library, in ms | 106, 124, 114 | 23, 25, 18 | 87, 167, 148 | 24, 19, 21 | 217, 103, 125 |
| From power-on | 10 each | 14.8, 15.3, 15.4 | 15.5, 15.5, 15.5 | 15.3, 15.3, 15.3 | 15.4, 15.5, 15.6 |
| The whole command, in ms | 5 each | | | 44, 27, 41 | 50, 41, 51 |
| Acknowledgement, in ms, with the 99% for the slowest | 21,000 | 24, 21, 22 | 654, 38, 39 | 26, 22, 24 | 46, 39, 39 |
| Send to readable, likewise | | 29, 26, 26 | 141, 78, 61 | 30, 27, 28 | 112, 87, 65 |
| From the kill to new versions | 2 each | | 0.58, 0.59, 0.58 | | 0.59, 0.59, 0.59 |
| New prices on a tenth of `consolidated` | 6, 10, 4 | 0.010, 5.1, 0.007 | 7.7, 10.4, 0.024 | 0.010, 0.027, 0.010 | 0.031, **6.3**, 0.013 |
| Its whole records | 1, 2, 4 | | 53, 26, 45 | | 53, 25, 46 |

On `consolidated` the publishers fell behind in every run of both builds. Terminals gave up 0, 1 and 2 gaps in 0.7.0, and 4, 6 and 3 afterwards.

### A thousand terminals

    kestrel-lab generate memo --out DIR --seed SEED --terminals 1000 --seconds 90 --tail-seconds 100
    lab/measure/scripts/crowd.py DIR --lab LAB --kill-broadcaster-at 75 --late-share 0.3

**With the new rule of shedding.** f3044042 has [that rule](shedding.md), but not the savings of [the intake](intake-time.md) or the [sending of lost rows](shared-holes.md). The seeds were 8201 to 8203, and the host withheld at most 11 core seconds of a run.

| Phase | Count | Limit | Build | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|
| Prices from power-on | 203, 203, 191 | 1.2 | 0.7.0 | 23, 15, 16 | 39, 25, 21 | 46, 30, 31 | 48, 45, 31 |
| | | | f3044042 | 15, 15, 15 | 17, 17, 16 | 30, 29, 18 | 32, 29, 23 |
| Whole records from power-on | 82, 84, 93 | 41 | 0.7.0 | 111, 91, 79 | Open, open, 130 | Open | Open |
| | | | f3044042 | 69, 69, 69 | 120, 99, 71 | Open, 132, 77 | Open, 132, 77 |
| New prices | 869, 948, 919 | 0.001 | 0.7.0 | 0.038, 0.024, 0.023 | 0.26, 0.11, 0.10 | 1.2, 0.55, 0.34 | 8.2, 2.1, 0.67 |
| | | | f3044042 | 0.088, 0.076, 0.025 | 0.59, 0.57, 0.12 | 2.0, 1.9, 0.43 | 3.0, 2.9, 1.9 |
| **New whole records** | 888, 919, 902 | 29 | 0.7.0 | 101, 87, 66 | Open, 111, 107 | Open | Open |
| | | | f3044042 | **52, 51, 50** | **106, 93, 51** | Open, 113, 70 | Open |

The second and third runs of f3044042 each left two reads of new whole records open. The shares of time are in percent of a core for one process, over the whole run.

| Build | A terminal: computing, kernel, queued | A server | Its etcd | The bench | Least idle in 10 s | Datagrams dropped |
|---|---|---|---|---|---|---|
| 0.7.0 | 2.1, 0.3–0.5, 9–22 | 38–42, 16–22, 61–99 | 9–10, 9–10, 42–66 | 8–9, 54–59, 37–56 | 1, 9, 10% | 113,506, 62, 59 |
| f3044042 | 2.1–2.3, 0.3, 13–26 | 42–43, 18–21, 84–92 | 9–10, 9, 46–61 | 9, 53–58, 40–51 | 2, 2, 8% | 1,091, 291, 101 |

**With all the speed work.** The seeds were 8501 to 8503, and the tail was 80 s, so more reads of a second turn count as open. The host withheld 41, 1 and 7 core seconds from 0.7.0, and 33, 1 and 2 from dd300046.

| Phase | Count | Limit | Build | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|
| Prices from power-on | 193, 209, 189 | 1.2 | 0.7.0 | 28, 15, 16 | 42, 23, 27 | 54, 29, 35 | 62, 30, 42 |
| | | | dd300046 | 16, 15, 15 | 21, 17, 17 | 30, 19, 18 | 31, 21, 22 |
| Whole records from power-on | 91, 79, 96 | 41 | 0.7.0 | 133, 70, 98 | Open | Open | Open |
| | | | dd300046 | 70, 66, 69 | 109, 70, 73 | Open, 83, 104 | Open, 83, 104 |
| New prices | 938, 969, 974 | 0.001 | 0.7.0 | 0.069, 0.021, 0.031 | 0.40, 0.097, 0.14 | 2.1, 0.39, 0.56 | 9.4, 0.92, 1.6 |
| | | | dd300046 | 0.14, 0.031, 0.048 | 0.83, 0.20, 0.27 | 2.2, 0.74, 0.76 | 3.2, 1.6, 2.1 |
| **New whole records** | 928, 872, 988 | 29 | 0.7.0 | Open, 74, 89 | Open | Open | Open |
| | | | dd300046 | **51.9, 49.9, 50.1** | **101, 50.7, 50.8** | Open, 74, 89 | Open, 95, open |

Every read ended in the second run of dd300046, and the third left four open. The first left at least ten, and the script does not count them.

| Build | A terminal: computing, kernel, queued | A server | Its etcd | The bench | Least idle in 10 s | Datagrams dropped |
|---|---|---|---|---|---|---|
| 0.7.0 | 2.1, 0.3–0.5, 8–27 | 38–44, 16–20, 60–98 | 9–10, 9–10, 42–71 | 6–7, 56–59, 35–53 | 1, 11, 9% | 185,430, 0, 185 |
| dd300046 | 2.1–2.2, 0.3, 10–25 | 39–46, 17–19, 66–86 | 9–10, 9, 42–57 | 6, 56–61, 35–47 | 2, 7, 5% | 836, 0, 26 |

A terminal sleeps for the rest of its time, waiting for the air, and writes 3 kB/s to disk. A server and its etcd write 6.6 MB/s. New versions reached terminals 0.85 to 0.94 s after the kill at the 99%, against 0.84 to 0.87.
In both builds the largest group of fields had 54% of the air and the next 3.5%. Sums had 12.5%, reports 11%, keys and prices 7.5%, repair 5%, headers and manifests 4%, and hot records 2%. A turn took about 69 s with the kill.

### Why the last were last

- **Up to the 90%, the crowd waits for the link,** in two runs of three. Its 50 s are those of 16 terminals through a kill.
- **Its tail follows the machine's idle time.** In the three later runs that kept 5 to 8% idle in their busiest 10 s, nine reads in ten ended in 51 s. In the three that kept 2%, the 90% was 93 to 106 s.
  That stretch came soon after the kill in every later run. Of the slowest tenth, 83 and 84% met the kill in the two better runs of dd300046, against 42 and 44% of the rest, and they spent 1.8 to 1.9 s in gaps, against 1.4.
  We suppose that terminals which fall behind then shed pages, and wait another turn for them. We traced no single read.
- **The crowd's new prices are slower than in 0.7.0,** taking 1.5 to 2 times as long at the median, and twice as long at the 90%. We take that for the cost of mending the pages that terminals used to throw away.
- **No small cell lost a turn with dd300046.** Its slowest read was within 4 s of the median, except with everything stalled, where it was up to 17 s later.

### The targets

| What | Target | 0.7.0 | Now | Verdict |
|---|---|---|---|---|
| 1,000 terminals through a kill | All end, in 55 s | Over a tenth stay open. | 99%: open, 74, 89 | **Missed.** All ended in one run of three. |
| Terminals stalled | 52 s | Open | 48.0, 48.6, 47.2 | Hit |
| Servers stalled | 65 s | 80, 78, 83 | 72, 73, 72 | Missed |
| Everything stalled | 80 s | Open | 79, 92, 75 | Hit in two runs of three |
| Eleven bunches | 55 s | 81, 54, 125 | 50.9, 49.9, 51.0 | Hit |
| Takeovers in rare stalls | At most 1 | 16, 9, 14 | 0, 0, 0 | Hit |
| What a kill adds to the median | 1.5 s | 4.4, 4.9, 4.2 | 6.0, 4.3, 4.1 | Missed, and unchanged |
| No fault | 42 s | 47.9, 48.0, 46.7 | 48.6, 46.8, 46.6 | Missed, and unchanged |
| 10% loss, declared | 53 s | 55.3, 55.3, 55.2 | 54.2, 53.3, 53.3 | Missed narrowly |
| Bursts of 200 ms, declared | 60 s | 62.7, 63.1, 63.4 | 62.3, 63.4, 63.1 | Missed. The median gains 2 to 3 s, and the slowest nothing. |
| A terminal's share of a core: in the crowd; among 16 | 2% | 2.6 to 2.8%; 4.1 to 4.6% | 2.6 to 2.7%; 4.0 to 4.5% | Missed, and unchanged. It includes the bench's own work. |
| New prices on `consolidated` | 0.1 s | 7.7, 10.4, 0.024 | 0.031, 6.3, 0.013 | Missed in one run of three at a tenth of the size. Full size was not played. |
| The whole command `kestrel value` | Still 50 ms | | 50, 41, 51 | At the limit |
| A valuation from power-on | Still 16 s | 15.4, 15.8, 15.6 | 15.6, 15.8, 15.6 | Kept |
| From a kill to new versions | Still 0.6 s | 0.58 to 0.59 | 0.59 | Kept. On a full machine both builds took up to 0.70 s. |
| Acknowledgement | Still 37 ms | 654, 38, 39 | 46, 39, 39 | About as 0.7.0 beside it |

### What stands in the way

- **The crowd needs cheaper terminals.** A thousand take 26 cores, and the servers and the bench three more. [The intake's profile is flat,](intake-time.md) and its savings of 3% do not show in these runs. We did not play 0.8.0 on separate machines.
- **With no fault, the air is spoken for.** [With no margin on any promise](shares-of-the-air.md) a read would take 40 s, and no one share is worth over 1.5 s. [The whole of the cache](every-megabyte.md) would give 3 s.
- **A kill still costs 4 s,** since the successor airs again what terminals were mending. The cure needs [terminals that keep their decoders across an epoch](going-on-with-sums.md).
- **Stalled servers lose air that they may not make up.** Reports and their repair must keep their rate, so [the limit is 66 to 69 s](stalled-servers.md), which is above the target.
- **Two tails are not traced:** the slowest reads in declared bursts, which end 3 to 4 s after the median, and the two reads of prices on `consolidated` that took 6 s in spite of [their floor](price-floor.md).

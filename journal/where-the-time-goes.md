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

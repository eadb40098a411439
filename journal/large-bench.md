# A bench for a consolidated feed

The next target is 20 million records and a million updates a second, with bursts of three million, from five servers in three
sites. The bench of 0.4.0 could not drive it. Its one publisher took about 1 µs an update, its files took 147 bytes an update,
and one short run at ten times the usual size took 231 s to generate and 110 s to check. It had no distance between servers.

**Time later commits against bcbc214f** wherever 0.4.0 cannot play the workload. That commit has this bench and no speed work.

## What we chose

Only the chosen designs were built. The others were rejected by arithmetic.

| Question | Chosen | Rejected |
|---|---|---|
| How are updates made? | A batch is a function of the seed and its number. It draws on each record's opening values, which take 64 bytes. | A random walk in each of several shards. It keeps `market`'s exact behaviour, but nobody can read a batch without all those before it. |
| How does a folder keep up? | Its lines are indexed and parsed once before the clock starts, and parsed again as they are needed. | A second file of ready RESP, which would add 20 GB to the 15. Parsing proved cheaper than generating. |
| Who sends which batch? | Publishers take the lines in turn, and the checker follows the receipts. | Dividing the keys, which cannot be done to a folder whose atomic batches overlap. |
| How does the checker keep up? | It models only the records that were read, followed or read back. Threads turn batches into changes of those, and one thread applies them. | A whole model in shards. It would take 4 GB, and a dependent read would cross shards at one version. |
| How are sites kept apart? | A router between TUN devices. Round trips of 8, 20 and 25 ms measured 8.4, 20.8 and 25.8 at the median. | The kernel's `netem`, which not every kernel has. |

We feared that updates without memory would compress differently. With a million records and 50,000 updates a second,
`kestrel-lab codecs` gives 9.99 bytes an update and 24.57 a record, where `market` has 10.03 and 24.37.

The checker gained two rules, since one order of sending no longer exists. No two batches share a receipt, and none commits before one
that had been acknowledged when it was sent. It lost none. It no longer parses the values of records that nobody read.

**What failed.** A site first went dark by taking its ports off the bridge. In two runs of five, a publisher there still saw its
connection end within 0.1 s, probably because a port outside the bridge delivers to the bench's own host. The ports now go down, and ten
runs of ten left the publisher to its deadline. The first figure for updates that fell due was divided by a time that included the publishers'
overtime, and was removed.

## The lab's own speed

These ran on a busy virtual machine. `kestrel-lab offer DIR` had six cores for its eight publishers and the sink together, and the workload
was `consolidated --updates-per-second 3e6`.

| Three runs each | Taken a second | `behind_s` | The publishers' cores | Preparing |
|---|---|---|---|---|
| From the seed, 20 s | 3.00 million | 0.04, 0.07, 0.07 | 3.7, 4.2, 4.2 | 5.4 to 6.9 s |
| From 15.5 GB of `updates.jsonl` in memory, 33 s | 3.00 million | 0.08, 0.06, 0.06 | 1.7, 1.8, 1.7 | 3.0 to 3.6 s |

Generating the folder of 20 million records took 32 s on five cores. No feed takes the whole rate yet, so the checker met that size in
`KESTREL_LAB_WORKLOAD=DIR build/check_test --gtest_filter='Forgery*'`. It gives every batch a receipt, and makes one record of one answer stale by one update.
The model holds the portfolios of 100 terminals, and there is no air to judge. On five cores, once each, it passed the right answers and caught the forgery:

| Updates | Judged in |
|---|---|
| 160 million, from the seed | 37.5 s |
| 99 million, from the file | 9.5 s |

## The product before any speed work

Commit bcbc214f ran alone on 32 cores of an AMD EPYC virtual machine with 128 GiB. The two commands took turns, three times, and each
played 15 terminals that asked for 120 s. Every answer was checked and right, no promise was broken, and neither the link nor a terminal's socket dropped a packet.

### `consolidated` on three servers

    lab/measure/scripts/large_runs.py consolidated OUT

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Updates taken a second, of a million | 104,000 | 132,000 | 142,000 |
| `behind_s` | 153 | 131 | 133 |
| Millions of updates never sent | 147 | 133 | 136 |
| Refused, of those sent | 11% | 1.6% | None |
| Send to readable: median, p99 | 18, 45 s | 18, 28 s | 17, 27 s |
| Answer age, p99 | 38 s | 24 s | 28 s |
| New prices, slowest: 640 MB (7 reads), 64 MB (36) | 0.014, 5.0 s | 0.027, 1.9 s | 0.011, 3.6 s |
| New whole records, slowest: 640 MB (6 reads), 64 MB (21) | 0.072, 22 s | 0.077, 19 s | 0.081, 25 s |
| The real cycle | 38 s | 31 s | 27 s |
| A terminal's share of a core, without the lab's 0.01 | 0.25 to 0.28 | 0.26 to 0.28 | 0.24 to 0.25 |
| A terminal's memory: 640 MB, 64 MB | 614, 98 MB | 622, 96 MB | 623, 96 MB |
| The busiest server's cores; a server's memory | 4.5; 8.8 GB | 4.7; 8.8 GB | 4.8; 8.8 GB |
| `create`; start-up | 477 s; 18 s | Reused; 10 s | Reused; 8.7 s |
| Answers checked | 442 | 447 | 490 |
| The bench's own cores; its memory | 0.66; 4.4 GB | 0.70; 4.6 GB | 0.64; 4.4 GB |
| From the run's end to the verdict | 38 s | 33 s | 26 s |

**The waits meet no target, however good they look.** The feed carried a seventh of the rate at best, and its publishers never reached the burst.
Waits will grow when it carries all. By arithmetic, most of the time from send to readable went by in the publishers' own queues, which hold 64 MiB each.
Every terminal heard all 16 channels.

### The brief's feed over three sites

    lab/measure/scripts/large_runs.py sites OUT

This is `brief` on five servers as 2+2+1, with round trips of 8, 20 and 25 ms. The broadcaster's site, which had two servers each time, went dark at 90 s.
The servers were not told their sites, since that setting came later. Each spread covers the time before the loss and after it.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The longest gap in acknowledgements | 0.76 s | 0.72 s | 0.63 s |
| From the loss to new versions at terminals, slowest | 1.05 s | 0.99 s | 0.72 s |
| Acknowledgement: median, p99 | 88, 239 ms | 106, 296 ms | 140, 327 ms |
| Send to readable: median, p99, slowest | 101, 280, 1,761 ms | 121, 345, 1,743 ms | 153, 401, 9,536 ms |
| `behind_s` | 1.55 | 1.61 | 1.61 |
| New prices, slowest of 30 | 8 ms | 10 ms | 7 ms |
| New whole records: median, slowest of 32 | 53, 68 s | 52, 81 s | 52, 80 s |
| A terminal's share of a core; the lab's part beside it | 4.1%; 0.08% | 5.5%; 0.11% | 4.8%; 0.10% |
| Answers checked | 1,171 | 1,112 | 1,105 |

Nothing was refused, and no cache was dropped. `behind_s` is the lab's own doing: the publisher at the dark site waits 1.5 s for a reply before it moves.
We did not find out why acknowledgements slowed from run to run, or why some updates took 9.5 s to become readable in the third.

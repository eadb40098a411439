# Where a version's time goes at full size

`consolidated` [did not carry its burst](quiet-runs.md), aired too few pages, and had takeovers with no fault. **It still does not carry the burst, and still airs too few pages.**
This entry says where the time goes. It supersedes the 75 ms of [lanes](lanes.md), and the model of 2.5 million updates a second in [engine-costs](engine-costs.md).

A scratch build timed each step of the broadcaster. It played 20 million records to 15 terminals, with three servers, alone on 32 virtual cores. The runs were cut to 47 s before
the changes and 35 s after, with the burst moved to 35 s and 25 s. So the later runs were sampled nearer to their start, partly during the first training.
**Each row is one run, and the host was disturbed.** The first row took half of what the same code had taken on a quiet host. The rows show proportions, and establish no gain.

Each cell has two samples of 8 to 12 s, before the burst was due and during it. Every run ended 16 to 35 s behind, refused nothing and broke no promise.

| Run | Seconds that the cores waited for their host | Thousands of updates a second | Mbit/s of pages | Takeovers |
|---|---|---|---|---|
| 1436bd79 | 78 | 557, 616 | 81, 76 | 1 |
| Pages coded twice as far ahead, and `GOGC=99` for etcd | 116 | 536, 513 | Not sampled | 1 |
| Three times as far ahead, in pieces three times as long; a pool's caller spins for 0.2 ms | 69 | 893, 611 | 142, 116 | 0 |
| 27 helpers in place of 15 | 53 | 730, 665 | 112, 114 | 1 |
| Versions of up to 140 ms | 12 | 1,292, 1,231 | 55, 56 | 0 |
| Twice as far ahead, in pieces twice as long; `malloc` uses huge pages | 63 | 678, 618 | 127, 121 | 0 |
| **With the changes below** | 66 | 713, 936 | 90, 94 | 0 |
| The same, with sums made on one thread, and the engine at niceness -15 | 25 | 942, 1,039 | 76, 73 | 0 |

## The burst

The air's admission never left a batch waiting. The engine's thread is the limit, and it runs for only a third of the time: it waits for the log, and for the last helper of each shared step.
About four of the 15 helpers were busy on average, while six to nine cores were idle. The log and the checkpoints shared one disk, and each server wrote a checkpoint for about half of the time.

| Milliseconds in each second | 1436bd79 | With the changes |
|---|---|---|
| Routing and choosing | 46, 48 | 50, 53 |
| Locating and running commands, and their receipts | 172, 185 | 202, 201 |
| Coding | 164, 167 | 171, 144 |
| Reading back | 131, 119 | 51, 52 |
| The commit | 268, 248 | 305, 308 |
| Writing the stores | 88, 99 | 90, 95 |
| The Broadcasters' accounts | 66, 67 | 55, 59 |

No step but the commit takes much over a fifth. Three million a second needs versions that overlap, so that one is planned while the last commits and is applied. That was not built.

| Change | What it gains by itself |
|---|---|
| A feed that is behind takes versions of up to 120 ms and 16 MB. Its lease may then grow from 300 ms to 360 or more. | In the run with 140 ms, an update took 0.8 µs of the engine's time for 1.7, but its host was quieter. |
| A report is decoded in two shared steps, where it took four. | Reading back took 6 ms for a version of 100,000 updates, where it took 9 for 45,000. |
| Helpers and coders sleep on semaphores. A signal of glibc's condition variable can wait for threads that it woke before. | Not measured alone. The maker of packets held the store for 300 ms in a second, for 450. |

## The pages

The maker of packets was in a turn for 90 to 98% of the time in every run, and had 0.6 to 0.8 of a core. With the changes, sums and the waits for their helpers took 37% of its time, and picking pages 30%.
Without helpers, sums took 45 to 51%. So one thread cannot fill 400 Mbit/s beside this load, and each channel needs a maker of its own.

Longer pieces, coded further ahead, gave half as many pages again. They were left out, since a bookmark's margin and the reports that a terminal keeps both assume that a page is at most 60 ms old.

## Takeovers with no fault

All three came about 3 s after the first version. Twice the broadcaster handed over because "the monitors hear another server's uplink better", and once a standby claimed the epoch.
We did not catch the stalls themselves, so these causes are likely and not proven. Two runs without a takeover are too few to show that they have ended.

| Finding | Change |
|---|---|
| One turn of the maker took up to 234 ms. After 350 ms of silence, a broadcaster blamed its uplink, since the standbys' probes were still heard. | A turn of over 150 ms counts as a lapse of the lease does. The broadcaster hands over only if its reports then stay late for 2 s. |
| Putting the store in huge pages took over 15 s, and no heap can grow during a copy. | It rests after each copy for as long again. |
| Judging whether a channel suits the live code holds the store for up to 135 ms. | None. It belongs in a job. |

A server whose heartbeats stop for 300 ms is still replaced, as a paused one must be.

**A wrong guess.** Every run said that the bench's link had lost 2,000 to 7,000 packets, which the servers would take for a bad uplink. A real-time priority for its thread, and `vfork` for starting terminals, changed nothing and were dropped.
The bench had been counting what its sockets dropped after the link had stopped, too.

## `create`

Of 53 s for 4 million records on seven busy cores, one thread split the file for 8 s, training took 16 s, and the rest of the rehearsal took 20 s on little more than one core. Only the first grows much with the records.
The rehearsal now lets the jobs of several channels gather for up to 20 ms. In one pair of runs on those cores, `create` took 41 s for 46, and of the first four waits that it printed, one moved by 0.1 s. The full size was not timed.

## ThreadSanitizer

At 1436bd79, the commands of `make races` ran to their end for the first time, with no report: 53 programs of unit tests, and 81 end-to-end tests.
With the changes to the servers above, the 81 were clean again, and so were the six programs that cover the pools, the decoder and the transmitter.

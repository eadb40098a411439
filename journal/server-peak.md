# Holding the peak, on one machine and on four

## The problem

At 8dc11a0 a batch was acknowledged in 25 to 27 ms at the median, the broadcaster took over a core, and at 200,000 updates a second some
runs stalled for up to a second. Nothing had been shown on separate machines during a burst.

A temporary trace gave the time of each stage of each version, with the thread's processor time, its wait for a processor and its page
faults. The machines are AMD EPYC virtual machines whose hosts took between none and 45% of their time, so one run says little about a tail.

## From the socket to the air

These are median milliseconds on eight cores. The floors are estimates.

| Stage | 20,000 a second: before, after | Floor | 200,000 a second: before, after | What bounds it |
|---|---|---|---|---|
| Waiting for the next version | 12.5 | 12.5 | 12.5 | The interval |
| Planning and coding | 2.4, 2.3 | 1.6 | 6.7, 7.7 | 3.2 µs an update of cache misses and sorting, on up to four threads |
| Committing | 3.2, 2.8 | 1.0 | 4.0, 3.6 | etcd |
| Decoding and storing | 1.1, 0.8 | 0.6 | 3.1, 2.7 | 1.3 µs an update |
| Sums and signing | 1.0, 1.1 | 0.2 | 1.1, 4.6 | The repair code, which changed meanwhile |
| On air, until a monitor has it | 3.1, 1.7 | 1.5 | 12.1, 11.3 | The link |
| Telling the origin | 0.7, 0.5 | 0.2 | 0.1 to 0.6 | A heartbeat |
| From planning to the receipt | 12.0, 9.3 | 5.1 | 28.5, 31.3 | |

The gain on air is from [letting reports overtake pages](sending-ahead.md), and from no longer spreading a report's data over 3 ms.

### Versions closer together

| Interval | Acknowledgement: median, p99 | Send to readable, p99 | Cycle | A waiting terminal's share of a core |
|---|---|---|---|---|
| 25 ms | 22.8, 36.1 ms | 46.8 ms | 23.27 s | 4.24% |
| 20 ms | 19.2, 29.2 ms | 40.9 ms | 23.55 s | 4.60% |

Each is one run of `market`, and the two differ only in a constant. The interval stays at 25 ms: every first read beyond the cache and every
terminal's processor would pay for 3.6 ms. Polling for a report's parity every 3 ms, and not 4.8, then took about 2 ms off the p99 of readable.

### Planning beside the commit: still not built

On eight cores the engine works for 14 ms of each 25 at 200,000 a second, so no update waits for the version before. On separate machines
of four cores, a full version took 19 to 27 ms to plan, 12 to 15 to commit and 6 to 10 to apply. Overlap could gain up to 40% there, but those
machines were already 80% busy, and the planning threads waited for a processor about as long as they ran. It would also take a second store
of 250 MB. What does overlap now is the 5 ms of a large report's sums.

| Who makes those sums | Planning, median | Send to readable: median, p99 |
|---|---|---|
| The engine | 9.3 ms | 61, 900 ms, and 62, 186 ms |
| The maker of packets, with the engine waiting for its lock | 14.6 ms | 67, 202 ms |
| The same, with the engine using the room as the last commit left it (dd6683a) | 7.5 to 8.5 ms | 52 to 57, 86 to 113 ms |

The first two rows ran while the host was about a quarter slower, so they overstate the gain. Offered 400,000 updates a second, the feed now
takes 366,000: reports then wait 0.3 s for the link, while the engine has 7 ms of each 26 to spare.

## The stall

The guesses were the log's trimming, the disk, and collapsing the store into huge pages. It was page faults, after a checkpoint. Memory that
these machines have not lately used costs 17 µs a page, so the stall came only in runs that found none warm.

| Cause | Cure |
|---|---|
| A checkpoint shared the store's columns, and the next versions copied nearly all that tick, an estimated 250 MB. | It keeps the replaced values instead, and puts them back page by page (f63c32d). |
| A server that is behind makes large versions, and each faulted in 10 MB afresh, for 55 to 110 ms. So it stayed behind. | The allocator keeps freed blocks of up to 8 MB (4d2338d, 1b45507). |
| The engine coded up to 32 MB of receipts for each checkpoint. One stall of 213 ms with 9,700 faults fits that. | A copy of the retry table shares them, and the writer codes them (6edb8e0). |

The first two together took one run's p99 from 809 ms to 82. Their shares were not measured apart. Keeping 64 MB in each of the allocator's
arenas was a mistake: each checkpoint's thread left 47 MB in another one, and servers grew to 1.7 GB in ten minutes.

## The broadcaster's processor time

It still takes 1.0 to 1.2 cores in the first half minute of `market`, against a target of 0.6.

| Threads | Cores | |
|---|---|---|
| Coding pages and old values, and training | 0.53 to 0.63 | Training is about 0.12 on average, for as long as the data drifts. The first turn also codes the pages that never change. |
| The engine | 0.18 | The profile is flat. |
| Making packets; sending them | 0.11; 0.10 | The sender wakes 1,750 times a second. |
| gRPC, RESP, the monitor and the rest | 0.13 | A publisher on another server adds 0.09. |

A page that has been quiet for 200 versions is not coded again, however large it or the market is. The monitor skips its own sender's pages,
which saves 0.03. gRPC's `poll` strategy gained nothing. A server that had restarted and then taken over trained every group five or six
times in three minutes, for 5 to 10 s each, in three trials. The cause was not found.

## On separate machines

Three servers had four cores each, joined by tunnels with a round trip of 2 to 3 ms that took about half a core. The publisher used TLS.
The broadcaster was made etcd's leader before each fault, and every fault but those of run 2 fell inside a burst. The times run from the
old sender's last block to a newer version on the slowest terminal, with the link's 0.27 s. In run 4 the power loss hit etcd's
leader alone, since the broadcast had just moved.

| Run | Commit | Power loss | Cut from all | Slow disk | One link cut | Serving after a restart | Peak memory | Answers checked |
|---|---|---|---|---|---|---|---|---|
| 1 | About 466c026 | 1.05 s | 0.72 s | 2.77 s | To a peer: no takeover | 11.9 s | 1.95 GB | 451 |
| 2, `sustained` | 9eb78e4 | 0.97 s | 0.91 s | 1.47 s | | 9.0 s | 1.81 GB | 323 |
| 3 | 5ca1a35 | 1.24 s | 0.84 s | 2.10 s | To a peer: no takeover | 17.3 s | 1.68 GB | 552 |
| 4 | About 8b73119 | No takeover | 0.67 s | 1.81 s | To the air: 1.12 s | 8.8 s | 1.58 GB | 791 |
| 5 | About dd6683a | 0.69, 0.87 s | | | | 8.3, 8.8 s | 1.27 GB | 206 |

No run dropped a cache or refused an update, and runs 2 to 5 broke no promise. Run 1 had 53,405 findings of P5 and none of another kind: its
site's clock was 30 ms behind, and the checker allows none. Another run is left out, since its terminals were wrongly set up and never started.
The slow disk of run 1, and the server that lost power in run 3, were on machines whose host starved them, by 45% in the second case.

- **Long versions lengthen the lease.** A version took up to 22,000 updates from a backlog, so entries were over 100 ms apart and the lease grew
  past 0.3 s. It now takes half as many (5ca1a35). A successor also sent four heard reports again, for 60 ms, and now sends 15 ms (8b73119).
- **Run 4 had two handovers that we did not cause.** The link dropped 0.6% of the packets as over its rate, since the tunnels bunch them,
  which is the loss that makes a broadcaster hand over. Each stopped the air for 43 ms. With the servers set to 38 Mbit/s, a run through a burst
  had no drop and no takeover.
- **Four cores barely carry a burst.** In that run an update was readable in 0.47 s at p99, and after a failover the backlog lasted until the burst ended.

A whole bench of `chains` on one core had no takeover, where it once had ten.

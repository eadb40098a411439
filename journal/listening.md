# What listening costs, and the crowd

**The goals were missed.** A terminal was to take 1% of a core with a watch, 1.6% on the bench, and half of that with no watch, so that
1,000 fit 32 cores with a third idle. It takes 5% on the bench if it waits for every version, and 3 to 4% in a crowd. No run below had a violation.

## The roofline

In µs a second on full-size `wide`. The first column was profiled at b12fc83, and the floor is an estimate from each part timed alone.

| | b12fc83 on the bench | Floor |
|---|---|---|
| Signatures and hashes | 8,130 | 840 |
| Waking, system calls, the kernel's copy | 4,650 | 860 |
| Copies, parity, checksums | 2,890 | 460 |
| Reports for a watch | 2,280 | 200 |
| Frames, page tables, `malloc`, the rest | 9,450 | 500 |
| **The receiver** | **27,400** | **2,900** |

The floor leaves out the sliding code over the pages, which came later.

## The design

- The receiver wakes for each version only while a caller waits for one, ten times a second while a read waits for pages, and otherwise
  four times. It never leaves the socket more than half full at the highest rate lately seen.
- **A caller drains the reports itself**, unless that was done within 2 ms, and queues the pages for the receiver. Waking the receiver instead would
  put two wake-ups in every read. That was not built. Silence still runs from the kernel's stamps, so a drain that fails to happen can only make a terminal stale.
- Packets go from the socket's batch straight to the core. They queue only to merge two lines, or while a caller has the core.
- A terminal drops the rest of a drain's pages once they are 0.4 s old and the drain has taken 0.1 s. Age alone would cost a briefly paused terminal pages
  that it could have taken in at once.
- When its wake-ups come late it wakes less often, and a caller who has waited long looks less often.

## What each step gave

On a quiet machine of 8 cores, with one bench terminal that waits for every version, and a daemon without reads or loss beside it. Two runs, and one of the last two.

| | Bench terminal | Send to readable, median | Idle daemon |
|---|---|---|---|
| a67ef24 | 3.6, 3.6% | 34, 34 ms | 2.2, 2.2% |
| Draining on demand, with seekable reports and lockstep decoding | 3.2, 3.1% | 32, 31 ms | 2.7, 2.0% |
| The sliding code and chained reports, before its running sums | 5.1% | 33 ms | 1.6% |
| 7a54f88, with the running sums, in a shorter run beside another | 5.1% | 35 ms | 1.7% |

So draining on demand has shown no gain for an idle daemon, where a prototype gained a quarter. The cause has not been profiled.
We guessed that it was the daemon's status calls, which drain twice a second, but stopping that changed nothing (1.70% against 1.67%). The changes were
not timed one by one. With the sliding code, the top of the profile was each sum recalling its window from the cache.

## The crowd

On 32 cores with `lab/measure/scripts/crowd.py`, one run each, with reads for 115 to 150 s. The last three have the sliding code before its running sums.

| | Idle | Kernel drops | Peak | Outcome |
|---|---|---|---|---|
| `wide`, 1,000, acdf9b4, paused | 0% | 5.4 million | 119 MB | Full from power-on. Most first reads never ended. |
| `wide`, 1,000, broadcaster killed | 0% | 43,000 | 114 MB | The same. Failover took 0.74 s, and 1.85 s at p99. |
| `wide`, 650, killed, then paused for 12 s | 35 to 47%, and 0% after the pause | 1.3 million | 108 MB | Prices were back in 4.7 s, and 10.4 s at p99. Some whole records had not come 50 s later. |
| `burst`, 650 | 38%, and 0% from the burst on | 394 | 110 MB | New prices took 1 s at p99. Some whole records had not come at the end. |

A terminal took 92 to 99 MB of the machine's memory, so about 1,300 fit in 134 GB. The processor is the limit.

A profile of the first run had 46% in the receivers, 27% in callers and 14% in recoding. Reads that could not end piled up, and each drained and
counted its missing records ten times a second. That led to the two rules for waking less.

## No socket for the reports yet

| Option | For | Against |
|---|---|---|
| A second port | The reports of a pause survive it | Every firewall and forwarder must change |
| Two sockets on one port, with packet filters | No change on the network | The kernel counts each filtered packet as a receive error, and a unicast port needs another mechanism |
| **One socket** | No change, and a late terminal still drops pages first | A pause of over 1.5 s opens a gap |

We guessed that repair would do as well as a socket. It does not: after the pause, 650 terminals that had left a third of the machine idle filled it.
The second port is the next step for a paused crowd. It would not help the crowd of 1,000, which is full before any fault.

## The interfaces

`tools/time_interfaces.py`, on a machine at a load of 50 to 76. Medians in ms. It checks that keys are present, and not their values.

| Keys | C++ | Python | HTTP | Command line |
|---|---|---|---|---|
| 1 | 0.56 | 0.75 | 2.4 | 48 |
| 500 | 5.0 | 5.4 | 8.3 | 50 |
| 50,000 | 393 | 559 | 565 | 782 |

`kestrel --version` takes 33 ms of processor time there, nine tenths of it in the loader and the kernel, for 85 libraries. Linked with only `read` and
`value`, it takes 16 ms. That needs a second program for the other commands, and has not been done.

# The terminal's threads

[listening.md](listening.md) supersedes the timer and the batches that are described here.

The core is single-threaded and owns no socket. The shell around it has to feed it 3,400 packets a second, let any
number of callers read, and save files, without one of these holding up the others. All figures here come from the
full-size `market` feed on a 32-core virtual machine shared with other work, at a load average of 70 to 130.

## A timer, not a wake-up for each packet

Four daemons listened to the same air at the same time, differing only in how often they drained the socket. Each figure
is the share of a core over 30 s, nearly all of it the core's own work at the longer intervals.

| Drained every | 0.3 ms | 2 ms | 10 ms | 25 ms |
|---|---|---|---|---|
| CPU | 8.8% | 5.3% | 4.6% | 4.3% |

10 ms has nearly all of the gain, and adds 5 ms on average to the time until a version is readable. Ages stay honest,
since they are measured from the kernel's stamp.

Later the receiver was set to wake once for each version, 3 ms after it is due, and every 10 ms only when one is late. The kernel's
share of a terminal, with 190 running, fell from about 1.0% of a core to 0.3%. The median age was 56 ms in one run before, and 56 to
70 ms in five after.

A read that lacks records used to wake for every version too, and count them. It now sleeps until the receiver sees some read gain
its last record, or for 100 ms.

## No callbacks

Watches and events are pulled. Callbacks would have needed a dispatch thread, a queue with a bound, and a rule for a slow
or throwing callback. With `next()`, a slow caller simply reads the newest version when it comes back.

## Large reads

The first version took the lock once for a whole read. Opening a read decodes its records, so 50,000 keys held the core
for a second. That is longer than the silence deadline, and every other caller waited too. So a read of more than 1,000
keys was first opened in sorted slices, with the lock released between them. The core has since taken that over as `prepare`.
Sorting matters: unsorted slices would each decode the same pages. Five reads of each, run side by side:

| | The large read | The worst single-key read meanwhile |
|---|---|---|
| One lock (fe253ea) | 943 to 1,088 ms | 781 to 1,114 ms |
| Slices (a4f3c4e) | 938 to 1,063 ms | 73 to 180 ms |

What is left is building the answer, which has to happen at one version. The receiver keeps draining into a bounded queue
while it waits, and a second mutex in front of the core's keeps a caller in a tight loop from starving it.

## The disk

The floor and the cache have a thread each, so that syncing 55 MB never delays the floor that answers wait for. The cache
cannot be copied first, since that would double the memory, so the core stays locked while it is written to the kernel.
That took 55 ms. The periodic save gives up after 350 ms rather than let a slow disk open a gap.

## Memory: a wrong guess

We expected fragmentation from pages of 0.3 to 4 KB to be the problem, and planned on `malloc_trim`. With 60.6 MB counted by
the core, the daemon had 80.7 MB resident: 9.7 of mapped libraries, about 3 of threads and static data, 2 that the core does not
count, and only 2.6 free inside the heap. Trimming gained nothing. It does help after reads of 50,000 keys, which left 114 MB
resident and 97 after a trim, so the daemon trims once a minute. The saved cache is restored on the receiver's own thread,
so that it lands in the heap in which it will be renewed: a restart from one peaked at 76 MB.

## A crowd on one machine

These runs had 32 cores to themselves, at commit 3133155: reads for 95 s, with the broadcaster killed at 80 s. Each is one run, and none had
a violation.

| | `wide`, 750 | `market`, 1,000 | `wide`, 1,000 |
|---|---|---|---|
| Machine idle, from 20 s on | 18 to 26% | 0 to 4% | 0 to 3% |
| Datagrams dropped by the kernel | 0 | 1.7 million | 5.2 million |
| 500 new whole records: median, p99 | 0.10, 0.82 s | 9.8 s, never | Never |
| A terminal: mean share of a core, largest peak | 3.05%, 83 MB | 2.95%, 118 MB | 3.0%, 114 MB |

The servers and the link take about two cores, so 1,000 terminals at 3% leave nothing over. With room for bursts they need about 2.4%.

No one thing dominates a healthy terminal. On `wide`, on a busy machine, the kernel had 20% of its time, decoding reports 16%, Ed25519
11%, SHA-256 8%, copies 5% and `malloc` 5%. In the crowd, where processor caches are cold, copies rose to 10%.

Past the limit the crowd collapses, because a terminal that has lost packets does more work than one that has not. In the run of 1,000 on
`wide`, the decoding threads had 30% of the machine against 9% with 750, and `read_series` 16% against 3%. Coding pages afresh, which
is not among the first 24 symbols with 750, came second. Our reading is that pages miss their airings, the ring outgrows the cache, and
the terminal logs and recodes to save them, which starves it further.

A replay of `wide` shows what recoding costs and buys. Each cell has the worst share of a core over 10 s, and the pages lacking at 70 s, of 38,000.

| A batch is recoded | Every 200 ms, as shipped | Every second | Never |
|---|---|---|---|
| After a fade of 12 s | 24%, 204 | 9.7%, 667 | 3.2%, 802 |
| With a fade of 0.4 s every 2 s | 6.2%, 0 | 6.2%, 0 | 3.2%, 172 |

One lacking page in a hundred makes nearly every portfolio wait, so recoding stays. Commit f018d5a rests from it only while a terminal is starved.
With 34 terminals of each build on the same two cores, at a load of 80, it showed no gain: 1,290 datagrams dropped by each, against 960. That was one
run, and it has not been tried on 1,000.

## A backlog in batches

A terminal that was stopped for 3 s peaked at 86 MB, against 72 MB. It drained the socket's whole buffer into a vector that doubled its way to
8 MB, before the core saw any of it. Now the core takes each 16 KB as it is drained, if no caller has the lock. Timers still run once a
drain: run in the middle of a backlog, they would give up blocks whose packets are next in line. With two lines the whole drain is
still queued, since it has to be merged.

That alone was not enough: the next run peaked at 87 MB. A read that begins as the process wakes holds the lock, and the backlog queues as
before. So the queue is also kept in chunks of 32 KB. Two terminals then peaked at 77 MB with a read at once, and 73 MB with one a second later.

Batches, a hash table for tracked records and no helper threads for a single task hardly show in processor time. With 25 terminals of each
build on the same air of `wide`, at a load of 80, the old took 3.15 s in 100 s and the new 3.07 s, with standard errors of 0.06 and 0.05.

Long fades have another cause. In a replay with fades of 3, 12 and 30 s, the heap peaked at 72.6 MB as the ring was emptied after the
last one, with 8.8 MB of it in pages' logs. That step may pass the cache's size by a sixteenth, to keep pages that a window may yet clear.
Taking that leeway away saved only 0.3 to 0.7 MB of 83. Stops of 3, 12 and 30 s now peak at 77, 79 and 84 MB, where they took 86, 89 and 93.

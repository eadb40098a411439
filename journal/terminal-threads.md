# The terminal's threads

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

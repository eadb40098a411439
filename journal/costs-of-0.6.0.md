# What the fixes cost

Release 0.6.0 only mends bugs, but the mends touch both servers and terminals.
So 1436bd79 (release 0.5.0) and dac9f103 took turns, three times each and with no warm-up, on 32 quiet cores of an AMD EPYC virtual machine.
Each run played both workloads side by side at full size, on 16 cores each, with their own packet loss. Each commit used its own generator and bench.

    make
    build/kestrel-lab generate brief --out brief --seconds 130 --tail-seconds 150 --terminals 20 --seed 8102
    build/kestrel-lab generate registry --out registry --seconds 130 --tail-seconds 150 --terminals 20 --seed 8103
    taskset -c 0-15 build/kestrel-lab bench brief --terminals 20 --seconds 130 --kill-broadcaster-at 70 --json &
    taskset -c 16-31 build/kestrel-lab bench registry --terminals 20 --seconds 130 --kill-broadcaster-at 70 --json

| `brief`, three runs | 1436bd79 | dac9f103 |
|---|---|---|
| New whole records, p99 of 49 | 45.2, 44.9, 45.4 s | 45.4, 45.7, 45.4 s |
| New prices, p99 of 44 | 11, 10, 13 ms | 8, 9, 12 ms |
| Send to acknowledgement, median | 24.3, 25.2, 24.0 ms | 23.1, 23.3, 23.2 ms |
| Send to acknowledgement, p99 | 42, 40, 39 ms | 38, 38, 39 ms |
| Send to readable, p99 | 83, 76, 75 ms | 78, 76, 77 ms |
| Failover, slowest of 19 | 0.61, 0.61, 0.62 s | 0.60, 0.61, 0.62 s |
| A terminal's share of a core | 5.6, 5.9, 5.8% | 5.8, 5.8, 6.0% |
| A terminal's peak memory | 90.7, 90.8, 90.2 MB | 91.3, 91.5, 90.8 MB |
| Answers checked | 1,925, 1,799, 1,690 | 1,751, 1,761, 1,803 |

| `registry`, three runs | 1436bd79 | dac9f103 |
|---|---|---|
| New whole records, p99 of 123 | 6.59, 6.46, 6.64 s | 7.91, 8.26, 8.25 s |
| New prices | No such reads | No such reads |
| Send to acknowledgement, median | 22.5, 22.8, 23.4 ms | 22.8, 23.7, 22.9 ms |
| Send to acknowledgement, p99 | 282, 40, 41 ms | 41, 40, 41 ms |
| Send to readable, p99 | 74, 52, 52 ms | 54, 52, 54 ms |
| Failover, slowest of 18 | 0.69, 0.60, 0.59 s | 0.59, 0.61, 0.61 s |
| A terminal's share of a core | 6.1, 6.5, 6.4% | 6.4, 6.5, 6.8% |
| A terminal's peak memory | 88.9, 88.3, 88.2 MB | 89.1, 89.7, 90.0 MB |
| Answers checked | 724, 748, 750 | 766, 731, 751 |

No run broke a promise or refused an update, and each ended healthy and exited with 0.

**`registry` waits longer for whole records.** The middle run's p99 rose by a quarter, from 6.6 s to 8.3, and every later run was worse than every earlier one.
The cause was not looked for. A p99 of 123 reads rests on the slowest one or two, and all runs had one seed, so this does not show whether most reads slowed.

`brief`'s main number is the same within 1%. A terminal's peak memory rose by 0.6 MB on `brief` and 1.4 MB on `registry`, in the middle run.
Both benches together, with their servers and terminals, took 1,512, 1,493 and 1,486 s of processor time before, and 1,542, 1,499 and 1,606 s after.
That is 3% more in the middle run, though the ranges overlap. `brief`'s acknowledgements came about 1 ms sooner, and `registry`'s did not.

Not measured: the median waits, other seeds and workloads, channels, encrypted feeds, several sites, relays and witnesses, loads, the daemon's interfaces,
more than 20 terminals, the servers' memory, any fault but one killed broadcaster, and any commit after dac9f103.
[The runs for 0.5.0](costs-of-0.5.0.md) played `brief` with no killed broadcaster and beside another workload, so their figures do not compare with these.

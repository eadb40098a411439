# What the fixes of 0.4.0 cost on the main path

Release 0.3.0 and commit 855027a ran alternately, three times each, on an otherwise idle virtual machine of 32 cores.

    build/kestrel-lab generate wide --out wide --terminals 12 --seconds 75
    build/kestrel-lab bench wide --json

| Figure, in the order of the runs | 0.3.0 | 855027a |
|---|---|---|
| Acknowledgement, median | 22.4, 21.9, 23.3 ms | 27.7, 23.6, 23.4 ms |
| Acknowledgement, p99 | 41.8, 39.6, 40.4 ms | 50.1, 43.6, 41.8 ms |
| Until readable, p99 | 52, 51, 51 ms | 70, 54, 57 ms |
| The slowest of 9 first reads of whole records | 17, 22, 22 ms | 26, 14, 16 ms |
| A server's share of a core | 0.94, 0.92, 0.85 | 1.17, 0.90, 1.00 |
| A server's memory | 893, 855, 929 MB | 961, 953, 909 MB |
| A terminal's share of a core | 3.4, 3.4, 3.1% | 4.2, 3.2, 3.6% |
| Broken promises, in about 200 answers a run | None | None |

The median acknowledgement is about 5% later. The first and third runs of 855027a waited 7 and 10 s in all for the host's
processors, and no other run waited 1 s, so those two overstate the cost.

That commit has the fixes on a publisher's way to the log, and the log's checksums.

## With the later fixes

Release 0.3.0 and commit 83cc2e6c ran in the same way. That commit adds the fixes to recoding, old values, repair, lineages and closed connections.

    build/kestrel-lab generate wide --out wide --terminals 12 --seconds 70 --tail-seconds 5
    build/kestrel-lab generate burst --out burst --terminals 12 --seconds 90 --tail-seconds 15

| Figure, in the order of the runs | `wide`, 0.3.0 | `wide`, 83cc2e6c | `burst`, 0.3.0 | `burst`, 83cc2e6c |
|---|---|---|---|---|
| Acknowledgement, median, ms | 23.0, 23.6, 21.6 | 23.6, 22.4, 23.3 | 25.7, 26.6, 27.1 | 26.9, 25.6, 26.6 |
| Acknowledgement, p99, ms | 42, 41, 38 | 42, 44, 42 | 61, 61, 60 | 69, 83, 113 |
| Until readable, p99, ms | 51, 51, 49 | 53, 55, 53 | 73, 75, 72 | 93, 119, 142 |
| The slowest first read of whole records, ms | 13, 12, 13 | 12, 11, 16 | 26, 23, 25 | 25, 26, 22 |
| A server's share of a core | 0.83, 0.91, 0.86 | 0.99, 0.96, 0.96 | 1.19, 1.17, 1.20 | 1.24, 1.28, 1.33 |
| A server's memory, MB | 897, 885, 872 | 990, 997, 997 | 1,001, 1,004, 1,027 | 1,110, 1,158, 1,141 |
| A terminal's share of a core, % | 3.0, 3.3, 3.2 | 3.4, 3.4, 3.4 | 11.0, 11.7, 11.7 | 10.8, 11.1, 11.6 |
| Broken promises, in about 200 answers a run | None | None | None | None |

A server takes about 110 to 140 MB more, and a tenth more of a core. In a burst, the slowest updates become readable 20 to 70 ms later. Which fix costs
that was not traced. The runs are short, with only 4 first reads of whole records on `wide` and 13 on `burst`. The second run of 0.3.0 and the third of
83cc2e6c each waited 4 s for the host's processors. The later comparison of closed connections' writes by field, which lengthens log entries, is not timed.

## With nearly all fixes

Release 0.3.0 and commit 2c9ce06e ran in the same way, with no warm-up.

| Figure, in the order of the runs | `wide`, 0.3.0 | `wide`, 2c9ce06e | `burst`, 0.3.0 | `burst`, 2c9ce06e |
|---|---|---|---|---|
| Acknowledgement, median, ms | 22.5, 24.2, 21.1 | 25.7, 24.8, 25.3 | 26.2, 25.3, 25.7 | 28.2, 28.7, 26.4 |
| Acknowledgement, p99, ms | 57, 41, 41 | 44, 44, 45 | 65, 63, 59 | 175, 171, 145 |
| Until readable, median, ms | 30, 32, 30 | 34, 33, 34 | 45, 45, 42 | 73, 62, 55 |
| Until readable, p99, ms | 57, 52, 50 | 60, 58, 61 | 88, 80, 74 | 209, 210, 183 |
| The slowest first read of whole records, ms | 14, 20, 10 | 11, 12, 12 | 21, 28, 31 | 34, 38, 26 |
| A server's share of a core | 0.87, 0.91, 0.89 | 0.99, 0.96, 1.01 | 1.19, 1.27, 1.18 | 1.32, 1.34, 1.29 |
| A server's memory, MB | 870, 920, 871 | 1,042, 1,026, 1,071 | 1,034, 1,007, 1,034 | 1,212, 1,227, 1,232 |
| A terminal's share of a core, % | 3.2, 3.4, 3.2 | 3.3, 3.3, 3.4 | 10.6, 11.3, 10.9 | 12.6, 11.1, 10.9 |
| Answers checked | 213, 203, 174 | 196, 191, 199 | 205, 234, 223 | 232, 228, 218 |
| Broken promises | None | None | None | None |

A server takes about 170 to 200 MB more, by the medians. In a burst, the slowest updates become readable about 130 ms later, and the median one about 17 ms later.
Which fixes cost that was not traced. No run waited over 1.4 s for the host's processors.

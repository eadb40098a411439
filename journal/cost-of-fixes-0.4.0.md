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

That commit has the fixes on a publisher's way to the log, and the log's checksums. It lacks the later ones to recoding,
old values and the announced cycle. Those have not been timed, and nor has `burst`.

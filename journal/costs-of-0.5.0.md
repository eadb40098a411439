# What the redesigns cost

Runs, publishers in the log, the mark in every first group and the removal of silent voters all touch the path of an update.
So 04a0652c and 663b84ac took turns, three times each, on 32 quiet cores of an AMD EPYC virtual machine. Each run played both commands
at full size, on 16 cores each. Each commit used its own bench.

    kestrel-lab generate brief --out brief --seconds 130 --tail-seconds 150 --terminals 20 --seed 8102
    kestrel-lab bench brief --terminals 20 --seconds 130
    kestrel-lab generate market --out market --seconds 150 --tail-seconds 150 --terminals 20 --seed 8101
    kestrel-lab bench market --terminals 20 --seconds 150 --faults 8201    # then 8202 and 8203

| Three runs | 04a0652c | 663b84ac |
|---|---|---|
| `brief`: new whole records, p99 of 49 | 52.4, 52.3, 52.4 s | 52.4, 52.4, 52.2 s |
| New prices, p99 of 44 | 10, 23, 19 ms | 8, 26, 7 ms |
| Send to readable, p99 | 94, 123, 85 ms | 86, 86, 84 ms |
| A terminal's share of a core | 4.3, 4.4, 4.4% | 4.3, 4.7, 4.3% |
| `market` with faults: answers checked | 708, 717, 763 | 763, 694, 641 |
| Slowest failover | 0.66, 1.90, 1.83 s | 0.60, 1.34, 1.10 s |
| Refused | 16, 10, 0% | 14, 10, 0% |

No run broke a promise. Nothing here is a gain: the main number is the same, and the faults hit different servers in the two versions.
The later mends to destinations, publishers and seeds were not timed.

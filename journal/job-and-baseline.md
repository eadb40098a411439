# The job, the target and the baseline

## The job

A terminal that never transmits must read 500 of 2 million records from one version. The link carries 40 Mbit/s and
loses 1%, the records change 20,000 times a second, and the cache is 64 MB. The number that matters is the p99 wait
for 500 whole records that the terminal has not been asked for before. The target was 20 s, then as low as it goes.

One observation shaped everything else. With 500 random keys, a read almost surely needs something from the slowest
disk that it touches, and from near the end of that disk's turn. So the p99 is simply that disk's period:

    wait = (compressed market - what the cache holds) / (air left for the difference)

No schedule helps a uniform read beyond this, because the cache plus the air heard during the wait must determine
nearly every record. What helps is fewer bytes, more of the cache for records, and less air for everything else.
A hot disk, the classic tool, does nothing for the main number.

## The baseline

The tag `baseline` is commit 7057923. It has the final structure (cores without I/O, key-range pages, reports with
parity, windows, marks) with plain content: fixed-width values, no compression, and one group for all the fields.
Building it this way made later steps swaps of one part, but it also means that the baseline is kinder than a
textbook design: its schedule already counts on the cache.

`market` at full size, 20 terminals, reads for 300 s, the broadcaster killed at 150 s. The machine was shared, with
a load average between 15 and 110, which shows in the latencies and caused six more takeovers than the one planned.

| | Baseline |
|---|---|
| Answers checked, violations | 1,150, 0 |
| Whole records, p50 / p99 | 387 / 414 s |
| Prices, p99 | 404 s |
| Cycle | 444 s |
| Age, p99 | 387 ms |
| Kill to new versions, with the link's 270 ms | 0.64 s |
| Terminal | 125 MB, 7.6% of a core |
| Pinned snapshots | All failed: a cycle is longer than a snapshot may live |

Reports and their second chances took 53% of the air at 64 bytes an update, and pages got 30%. We had guessed two
minutes, forgetting that the second chance doubles what plain reports cost. The hot disk was off, since it is the first
thing to go when the other disks miss their targets.

On a database small enough (40,000 records at 12 Mbit/s, an 8 MB cache, a cycle of 20.6 s) the same commit finished
all 26 pinned snapshots, in up to 46 s with the wait for their marks. Whole records took 3.7 s at p99.

## What happened to the number

| Step | Whole records, p99 |
|---|---|
| Baseline | 414 s |
| Trained codecs and field groups: 24.7 bytes a record, so `market` fits the cache | 0.15 s, all of it decoding |

We had planned for 40 bytes a record and a wait of about 15 s, and did not expect to fit. A second synthetic schema
takes 40 bytes and does not. So most of the later work was measured with `market` in a smaller cache, which stands
in for a larger market. [disks.md](disks.md) has it.

## Against the baseline, on a quiet machine

The two commits were run alternately, three times each, with 60 terminals and a fresh seed. The later one is 429361a, from before
reads were decoded on several threads.

| | Baseline | 429361a |
|---|---|---|
| Whole records, p99 | 374.0, 380.5, 374.0 s | 0.225, 0.205, 0.193 s |
| Prices, p99 | 373.9, 380.5, 374.0 s | 25, 57, 24 ms |
| Age, p99 | 103, 142, 103 ms | 70, 71, 67 ms |
| Busiest second | 40.11, 40.09, 40.20 Mbit/s | 39.86 each time |
| Terminal | 92 to 94 MB, 7.4 to 7.9% | 76 MB, 6.3 to 6.7% |
| Violations | 0 | 0 |

# Growth

*These are measurements of commit 7a4b3d1, which has the air of release 0.1.0. [The manual](../../docs/performance.md) has the present figures.*

    lab/measure/scripts/growth_runs.py OUT [RECORDS:RATE:SECONDS ...]
    lab/measure/scripts/plot_growth.py OUT growth.png

The cycle, a server's memory, its start-up and its checkpoints grow no faster than the data, from 0.2 to 20 million records
and from 2,000 to 200,000 updates a second.

![Each cost against the records and against the update rate](growth.png)

Each row is one run of [the bench](../../docs/lab.md#the-bench) on `market`, with a 40 Mbit/s link, a 64 MB cache and 4 terminals, long enough for
every page to air twice. They are from commit 7a4b3d1, which has the air of release 0.1.0, on 8-core AMD EPYC virtual machines with 32 GB and Debian 12. One machine
ran the whole of a bench. The 20 million and 200,000 a second rows each had a machine of their own, and these differ in speed.

**No run broke a promise, refused an update or had a takeover.** Each checked 95 to 167 answers, and read back over 70,000 records.

| Records | Updates/s | Cycle | Server memory | Server cores | Start-up | Checkpoint | 500 new records | Acknowledgement, p99 |
|---|---|---|---|---|---|---|---|---|
| 200,000 | 20,000 | 10 s | 278 MB | 1.0 | 0.9 s | 0.25 s | 0.04 s | 52 ms |
| 2,000,000 | 20,000 | 36 s | 1,030 MB | 1.1 | 1.8 s | 2.3 s | 0.05 s | 60 ms |
| 20,000,000 | 20,000 | 188 s | 8,727 MB | 1.3 | 13 s | 19 s | 186 s | 109 ms |
| 2,000,000 | 2,000 | 16 s | 856 MB | 0.8 | 1.8 s | 2.0 s | 0.04 s | 42 ms |
| 2,000,000 | 200,000 | 73 s | 1,547 MB | 1.8 | 1.7 s | 2.5 s | 32 s | 536 ms |

Memory is the largest peak and cores are the busiest server's mean, both without etcd. Start-up runs from starting three servers on a
new feed until all serve, so it has no replay. The checkpoint is the longest, and the wait is the worst of 10 to 32 reads.

## 20 million records

The link and the cache are a tenth of what this market would need for the usual waits.

- The cache holds the keys and part of the prices. A read of 500 new prices waits 65 s.
- A watched portfolio is answered in 1.5 ms at the median, once its records have aired. Answers were under 0.4 s old.
- **A pinned snapshot of whole records cannot finish**, because a snapshot lives for 160 s at most and the cycle is longer. None of
  the run's four pins did. Other reads answer at the newest version, so the cycle does not limit them.
- A terminal peaked at 96 MB, above its target of 80 MB.

## 200,000 updates a second

All were accepted, and each was on air within 0.9 s. Reports take 43% of the air before their parity.

- An update was readable in 0.12 s at the median and 0.59 s at p99. A read of 500 new prices took 22 ms at worst.
- The announced cycle was 56 s, less than the one measured.
- Old versions outgrow their share of the air. One of three pins took 204 s, and in a second run one of three never finished.
- A terminal peaked at 99 MB, above its target of 80 MB.

With the broadcaster killed at this rate, terminals answered with new versions after 0.76 s and dropped no cache. The killed server
was serving again after 15 s. That is one run at the same commit, on 10 cores of a shared 32-core machine:

    kestrel-lab generate sustained --out /tmp/sustained --seconds 70 --tail-seconds 30 --terminals 10
    kestrel-lab bench /tmp/sustained --terminals 3 --late-share 0 --kill-broadcaster-at 47

[journal/growth.md](../growth.md) has the profiles, and what was tried.

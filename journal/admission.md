# Admission by what really airs

## The problem

Five legal inputs stopped 0.2.0's feed or starved a publisher. In each, something reached the air, or waited for it, outside any
bound that admission knew of. All timings here are from a machine that other work kept at a load of 25 to 50 on 32 cores.

## Logging the sections

The log coded a version's changes whole, and every server coded them again in pieces for the air. A text that many records share
was counted once and aired once in each piece. 20,000 records with 100 texts passed admission, and take 27 MB of air.

| Option | Verdict |
|---|---|
| Code both forms when proposing, and admit by the larger | Not built. It adds a third coding, and two forms can still drift apart. |
| Log the sections, and join them to apply | Chosen. |

For each update, over 15 s of each workload at a quarter of its size, with a version every 100 ms, on one thread, in one run.
Both columns use the same coder for a piece.

| Before, after | `market` | `wide` | `sealed` |
|---|---|---|---|
| Bytes on air | 11.36, 11.36 | 10.97, 10.97 | 88.22, 88.22 |
| Bytes in the log | 10.71, 11.34 | 9.78, 10.94 | 88.17, 88.19 |
| Coding to propose, in ns | 1,643, 1,775 | 2,136, 2,272 | 498, 555 |
| Coding and decoding to apply, on every server, in ns | 2,006, 198 | 2,633, 310 | 692, 190 |

## The schema

At 64 kbit/s a schema of 200 fields in every beacon caused 15 takeovers in 45 s. It now airs in parts. Putting a new schema in its
version's report was dropped on paper: the largest is three times that link's largest report, and late starters need the parts anyway.
Parts alone left 1 takeover, and 5 with 63 groups. The servers bore 0.5 s of silence, less than a held block and a beacon take. With 0.8 s there were none.

## Silent publishers

300 names in every version took 90% of 1 Mbit/s. Reports now take 13% of it at night, against 7% by day.

| Option | Verdict |
|---|---|
| Cut the list short | Not built. Names are part of an answer. |
| Air the list apart, named by a digest | Not built. One publisher that comes and goes would keep it from ever being whole. |
| A roster and a bitmap | Not built. The bitmap has no bound either, and the roster is new committed state. |
| Changes, a rotating run and a digest in each commit | Chosen. A terminal needs no rule for gaps: it is exact when the digest matches, and says `(others)` until then. |

## The backlog's time

The hostile seeds found what no reproduction had. At 64 kbit/s, committed batches went unheard for 9 s while the backlog read 2.5 s.
It was timed as if reports had the whole link in 255-packet blocks. There they travel in blocks of three packets, beside beacons,
repair and the disks' quarter. With small writes filling the air, a report waited up to 7.9 s, and now waits under 4.

## Repair's reserve

Repair took a share of what reports left, so publishers who filled the link squeezed it. Each cell is one simulated read of 500 whole
records from power-on, at 4 Mbit/s with the air kept full, 1% loss and a fade every 3.1 s. The reserve is a fifth of the reports, within
`repair_share`. In these runs it began a little earlier than it now does, at three times its size rather than 2.5.

| Fade | 16 MB cache: without, with | 64 MB: without, with |
|---|---|---|
| 20 ms | 101 s, 55 s | 76 s, 49 s |
| 50 ms | Not in 300 s, 55 s | Not in 300 s, 138 s |
| 200 ms | Not in 300 s, 55 s | Not in 300 s, with either |

It costs 7% of the updates that a full link takes. A reserve of 0.08 gained nothing. With a 50 ms fade every 2 s neither size
ended the read, probably because a block of 0.3 s is lost whole.

## What is left

A split moves at least two records. Where those exceed the largest report, which needs records of over 6 KB at 64 kbit/s, their page
still takes no new key.

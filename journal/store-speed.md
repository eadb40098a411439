# What an update and a checkpoint cost

All figures are from `kestrel-lab time-store` on 2 million `market` records, on a 32-core virtual machine shared with
other work. Only figures in one row were taken close together.

## Updates

Records are stored by column, because pages air by column and a snapshot then shares every column that is not written. The
guess was that an update would cost about a microsecond. It cost 6.9, which is 1.4 cores at 200,000 a second, on a path
that has one. The profile was flat and all cache misses: directory, page, column, presence and value depend on each other,
and there are two of the last for every field.

| Step | Plan, µs | Apply, µs | Load average |
|---|---|---|---|
| A tree of bounds, and no hints (2c83fee) | 5.6 | 1.2 | 5 |
| Keep the old value from the first read, and prefetch one record's fields | 4.7 | 0.75 | 16 |
| Follow each link for 16 commands at once | 3.8 | 0.9 | 15 |
| The same, with the hints really compiled (f465321) | 2.85 | 0.65 | 14 |
| A flat directory and a hash of drafts (fe9873b), beside the last at 2.9 | 2.1 to 2.3 | 0.7 | 127 |
| That, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 1.7 to 1.9 | 0.4 | 127 |

The third row gained less than it should have, and the misses stayed where they had been. GCC takes a function that does
nothing but prefetch for one without effect, and drops the calls. An empty `asm volatile` keeps them.

The last row says that much of what is left is misses in the page tables. The store does not ask for huge pages itself.

## Memory

A column is a vector, and a vector that takes one more row doubles. One new key in each page would have nearly doubled the
server, so columns grow by 16 slots and text by an eighth. A field that a page does not use shares one blank column.

## Checkpoints

Differences as varints, by column, gave 248 MB, written in 0.5 to 0.9 s and loaded in 0.65 to 1.1 s. zstd at level 1 on each
page gave 113 MB, in 1.0 s and 1.1 s. The smaller one was kept: a checkpoint is written on a spare thread, but to the disk
on which the log must sync every 25 ms, and it is also what a recovering server fetches. The page codec would be smaller
again, but would tie the format on disk to the format on air.

## One program, and a terminal's memory

`kestrel` holds the server too, and a terminal has 16 MB beside its cache. Doing nothing, the program had 19.7 MB resident.

| Tried | Resident at rest |
|---|---|
| Shared libraries, 79 of them | 19.7 MB |
| gRPC, protobuf and Abseil linked statically, with unused sections dropped | 20.4 MB |
| Shared, and `madvise(MADV_DONTNEED)` on all read-only segments once started | 8.9 MB |

The guess was that loading libraries cost the memory. Nearly all of it was clean file pages, touched once by start-up and
mapped in large runs, and those are the same wherever the code lives. Only 2.3 MB was private. Releasing them changes what
the process is charged for, and little else: the kernel could always have taken them back. Shared libraries also get
Debian's security updates without a rebuild.

# One terminal for a machine's programs

## The problem

In 0.4.0 each program ran a terminal of its own. That took 80 MB, and from cold 5 s for prices and 22 s for whole records.
A second command was refused while the first ran. There was no C header, the libraries could not value a file, and the daemon
refused other machines. A watched portfolio of 500 prices took 720 µs, since the caller drained the socket and built each record.

## What was built

**One flat answer.** `RecordTable` holds an answer by columns, in two blocks of memory. The core decodes into it, and the socket,
shared memory, C, Java and Python all take it as it is. A request says `flat` to keep it. A second type of answer would have needed
a second spelling of each of the seven ways to read.

**Hosts and guests.** The public classes are handles on abstract `Inner`s, with one implementation in the process and one over a
local socket. Scans, `with_snapshot`, a watch's changes, its descriptor and valuation are written once, above both. Each call in
progress has its own connection and a thread at the host, so hanging up cancels it and the host's code is the embedded code.
Messages are the structs themselves, walked by Boost.PFR. A digest of their shapes is in the socket's name, so two releases that would
misread each other never meet, and nothing is negotiated.

Any holder of a state folder is a host, since a second command must work without a daemon. When such a host ends, a guest starts a
terminal and attaches to itself, which spares every watch from changing its kind. A guest never takes a daemon's folder, or the daemon
could not restart.

A daemon with another folder is found by an abstract socket. That has the scope of loopback, leaves no file behind and needs no shared
folder. It has no permissions either, so a guest believes only its own user, root, and the owner of `/run/kestrel-terminal`.

**Boards.** A board is a copy in shared memory of a watch's last answer, and no more. The reader takes it if no write overlapped the
copy (P2), no later version has left the terminal since (P3), it is under 100 ms old (P4), and no gap has opened since (P5). Otherwise it asks
over the socket. So every hard case, such as a board that is too small, a lack of room or a slow round, costs one call and needs no
other code. The memory is sealed against writing, and readers leave no trace in it.

**Tokens.** A token's channels go into the query, where a barred channel is treated as one that is not heard. Filtering the answer
afterwards would have broken `limit`, and left valuation's hints open.

## Figures

`lab/measure/scripts/interface_runs.py --reads 100` at d10e9b16 gave these medians in µs, on the whole of `market`. It is one run, in which the server, its
publisher, the daemon and the reader shared three cores of a busy machine. The stores took no updates. Handles were not yet any quicker than names.

| Keys | 1 | 500 | 50,000 |
|---|---|---|---|
| C | 838 | 2,914 | 174,000 |
| C++, attaching and reading | 3,918 | 5,535 | 161,000 |
| Java | 926 | 5,703 | 227,000 |
| Python | 884 | 4,555 | 208,000 |
| HTTP, from Python | 1,416 | 6,366 | 347,000 |
| Redis | 149 | 2,544 | 204,000 |
| LMDB | 19 | 1,184 | 58,000 |
| Watched: C++ | 22 | 28 | 413 |
| The same, with no pause between reads | 0.5 | 0.9 | 115 |
| Watched: Java | 46 | 59 | 773 |
| Watched: Python | 165 | 827 | 42,000 |

The target for a watch is 5 µs. It is met only while the reader's caches are warm. With reads 20 ms apart, in one run of 500 keys:

| Step | µs |
|---|---|
| Copying the table within the process, which is the floor | 4.4 |
| The same into a new answer | 10.1 |
| `Watch::read` | 23.0 |
| `Watch::read_into`, which allocates nothing | 13.2 |

Inlining the whole decoder into one function gained nothing (13.4 µs). What is left is probably cold code and the other core's
cache lines, but that was not measured.

## A try under faults

Eighteen threads on three attached terminals made every kind of read for 28 s, while the daemon was paused three times and killed three
times. None of 24,196 answers was mixed, or older than one that had returned before its call began. With a timeout of 0.3 s, the slowest
call took 0.8 s. Afterwards the daemon held no board. The same try found that a command failed if its user could not enter the default
state folder, though it needed none.

## Options that were not built

| Option | Why not |
|---|---|
| Running a guest's `transact` at the host | Its reservation would let a paused program hold back the whole machine for a second. It runs on a snapshot instead, and is ordered among other programs at its first read. |
| An eventfd that the host rings | A guest shares its flags, so it could make the host's write block. The host wakes a futex, and the guest rings its own descriptor, which must also ring when the host is paused. |
| JNI, or Java's foreign functions | JNI needs native glue, and Debian 12's Java 17 has the other only as an incubator. JNA needs neither. |
| C in `libkestrel.so` | Its soname changes with each minor release. |
| An apostrophe before text in CSV | A sheet that opens the file shows it. |

## What is left

- A command whose state folder a daemon holds still asks it over HTTP, as `--daemon` does. That client could go once `--daemon` does.
- One key over the socket takes five times as long as Redis. The same read took 400 µs inside a program in 0.4.0.
- A token's counts start again with the daemon.
- The CSV was not opened in Excel, and the service's file was not run under systemd.

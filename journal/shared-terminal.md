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
terminal and attaches to itself, which spares every watch from changing its kind. Such a terminal is a stand-in, and ends when a daemon
comes. So is that of a program which starts where a daemon has served before, as a file in the state folder tells it.

A daemon with another folder is found by an abstract socket. That has the scope of loopback, leaves no file behind and needs no shared
folder. It has no permissions either, so a guest believes only its own user, root, and the owner of `/run/kestrel-terminal`.

**Boards.** A board is a copy in shared memory of a watch's last answer, and no more. The reader takes it if no write overlapped the
copy (P2), no later version has left the terminal since (P3), it is under 100 ms old (P4), and no gap has opened since (P5). Otherwise it asks
over the socket. So every hard case, such as a board that is too small, a lack of room or a slow round, costs one call and needs no
other code. The memory is sealed against writing, and readers leave no trace in it.

**Tokens.** A token's channels go into the query, where a barred channel is treated as one that is not heard. Filtering the answer
afterwards would have broken `limit`, and left valuation's hints open.

## Figures

`lab/measure/scripts/interface_runs.py --reads 100 --seconds 450` gave these medians and 99th percentiles in µs, on the whole of `market`,
with the interfaces of d9274de4. It is one run, and the last column has five reads, so its second figure is the worst. The server, its
publisher, the daemon, the reader and a compiler shared two cores, on a machine with four times as much work as cores. So trust only the
ratios. The first seven rows took turns, and the stores took no updates. Reads were about 20 ms apart.

| Keys | 1 | 500 | 50,000 |
|---|---|---|---|
| LMDB | 18.4 / 91.5 | 2,209 / 11,766 | 159,714 / 215,621 |
| Redis | 173 / 6,324 | 3,652 / 9,060 | 278,205 / 454,886 |
| C | 1,724 / 14,884 | 9,370 / 24,247 | 365,778 / 547,605 |
| C++, flat | 1,395 / 12,884 | 9,189 / 28,684 | 401,852 / 477,833 |
| C++, flat, by handles | 1,366 / 15,005 | 5,716 / 14,554 | 202,766 / 303,532 |
| C++, records | 1,374 / 12,780 | 8,986 / 16,448 | 456,496 / 642,203 |
| C++, attaching and reading | 5,499 / 32,114 | 13,641 / 27,740 | 422,531 / 590,974 |
| Java | 1,826 / 9,233 | 8,824 / 18,392 | 438,112 / 492,627 |
| HTTP, from Python | 2,997 / 10,510 | 11,503 / 19,800 | 792,920 / 865,087 |
| Python | 1,903 / 11,654 | 9,240 / 24,224 | 525,267 / 588,876 |
| Watched: C | 9.7 / 69.6 | 10.3 / 188 | 48.3 / 618 |
| Watched: C++, read_into | 6.4 / 1,180 | 8.4 / 429 | 44.5 / 162,654 |
| Watched: the same and a sum | 6.5 / 49.9 | 8.6 / 94.1 | 69.8 / 161,473 |
| Watched: the same with no pause | 0.1 / 0.3 | 0.6 / 0.8 | 43.9 / 240 |
| Watched: C++, read | 18.7 / 485 | 26.2 / 6,149 | 463 / 171,671 |
| Watched: Java | 33.0 / 1,215 | 40.3 / 1,594 | 562 / 10,984 |
| Watched: Python | 157 / 1,875 | 377 / 6,874 | 59,098 / 71,021 |

New keys miss the targets of 1.5 ms by name and 0.7 ms by handle, and take longer than in Redis. The daemon's profile is nearly all
decoding of pages and reports, so the interfaces have little to give. An earlier run showed handles slower than names, but it timed one way
after the other while the load changed. Taking turns, they need 50 to 62% of the time.

### Making a watch quicker

The target is 5 µs, and it is met only while the reader's processor caches are warm. After a pause, one key takes nearly as long as 500, and
locking one mutex takes 1.1 µs. These are medians of 250 reads of 500 prices, 20 ms apart, on the same busy machine.

| Step | C++ `read_into` | C | Runs |
|---|---|---|---|
| Decoding the whole board | 14.5 to 14.9 | 26.5 to 27.4 | 3 |
| Copying only the blocks that have changed, and in C reusing the last freed answer | 9.5, 10.2 | 11.3 | 2 |
| Marking the functions hot, and inlining within them | 9.7 | 9.7 | 1 |
| Having the linker keep those together | 7.6, 7.7 | 8.7, 8.9 | 2 |
| Prefetching the board's head and the bulletin | 7.4, 7.5 | 7.7, 8.0 | 2 |
| Making the `Wait` in the caller's code | 6.1 to 6.6 | 8.3 to 8.7 | 3 |

The first and last rows were run in turn. The keys were drawn evenly, so few changed between reads. A portfolio in which all change copies
every number, and was not timed. Python now makes objects only for the rows that have changed: 321 and 377 µs, against 827 in an earlier run.

## A try under faults

Eighteen threads on three attached terminals made every kind of read for 28 s, while the daemon was paused three times and killed three
times. None of 24,196 answers was mixed, or older than one that had returned before its call began. With a timeout of 0.3 s, the slowest
call took 0.8 s. Afterwards the daemon held no board. The same try found that a command failed if its user could not enter the default
state folder, though it needed none.

## An independent try

A model tester ran ten programs in C, C++, Java and Python against three servers, at 1% loss. They read, watched, pinned and transacted on 500
keys that every batch set alike. In five runs there were 103 faults: kills, stops and pauses of the daemon, fades, killed broadcasters, and paused
and new programs. None of 124,167 answers was mixed, or older than one that any program had before its call began. None came more than
110 ms into a pause of the daemon.

Forty clients in another network namespace each watched 500 keys over TLS, through a pause, a fade and two restarts, while one stopped reading for 30 s.
None of 14,942 answers was mixed or went back. Five kinds of open call ended within 0.5 s of their token's removal. Sixty killed programs left no
descriptor or board behind, and the slowest of 100 newly opened terminals answered in 14 ms.

| What broke | What was done |
|---|---|
| Workers of Python's `multiprocessing` shared their parent's connection, and three of four got another's keys. A child's exit ended its parent's snapshots. | An inherited terminal refuses calls, and its end touches nothing. |
| A program that started during a restart took the daemon's folder. By the code, it could also take its unicast port, or draw its guests away for good. | It runs a stand-in. Making every program attach to itself would have needed no file, but would put a socket in each read of a lone program. |
| `kestrel token remove` replaced a link to the token file, so the token lived on. | It follows the link. |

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
- A paused program [does not give way](bugs/program-keeps-the-daemon-out.md). The daemon gives up after 10 s.
- One key over the socket takes five to ten times as long as Redis. The same read took 400 µs inside a program in 0.4.0.
- A token's counts start again with the daemon.
- The CSV was not opened in Excel, and the service's file was not run under systemd.

# Lanes, trains and versions on demand

The servers took 104,000 to 142,000 updates a second of `consolidated`'s million, and a write took about 30 ms to become readable.
This supersedes the notes of [closed-connections](closed-connections.md), and the fixed 25 ms of [server-peak](server-peak.md).

**Every figure here is from six cores of a machine whose load was 25 to 90 on 32.** Equal runs differed by up to 40% in processor time.
The whole of `consolidated` was not played, so nothing here shows that a million a second are taken.

## A version of 25,000 updates

    kestrel-lab generate consolidated --out DIR --scale 0.2 --updates-per-second 1000000 --seconds 4 --updates-file
    kestrel-lab stages DIR --serial-time --seconds 3

There are 4 million records. Both builds ran three times, side by side, with huge pages and a server's settings for `malloc`.

| | 845ba54b, with `--helpers 0`: ns an update | With lanes: ns an update | With lanes: serial ms a version |
|---|---|---|---|
| Choosing, planning, coding and reading back | 2,240 to 2,680, without choosing | 2,100 to 2,890 | 7.8 to 11.0 |
| Applying | 280 to 320, for the store alone | 480 to 680, with the Broadcasters' accounts | 1.7 to 2.5 |
| A standby's decoding | 155 to 200 | 130 to 170 | 0.4 to 0.5 |
| Packing and unpacking a request | Not measured | 70 to 90 | On other threads |

**So the cost of planning and coding an update has not fallen measurably. What changed is how much of it threads can share.** Serial time counts only the
longest of each set of shared tasks. With 75,000 updates, as in the burst, it was 13.5 ms in one run, without the log.

| Change | What it gains by itself |
|---|---|
| Recent writes lie in a ring, in the log's order, with a chain for each bucket of keys. | Noting a write takes about 50 ns by `perf`. A study of 0.4.0 on a slower processor found 1,190. |
| Commands are packed at the origin, and travel as they are. | Settling took 44 ns an update, for 187. |
| Plain writes that came together travel as a train. | Not measured alone. With the rest, `redis-benchmark -c 50 -P 200` made 294,000 to 378,000 a second through a standby. With `-P 16` it made 52,000, since each write waits 15 ms. |
| Lanes are cut at a sample of the version's commands, and each codes its own pieces. | Reports took 9.40 bytes an update in 16 channels, for 9.29 in one. |
| Pending values are views, and keys are routed by their first eight bytes. | Lost in the noise: 3,470 ns for 3,450. |
| A version may weigh what the machine does in 75 ms, and only a great batch is planned apart. | It lifts a limit of 13,000 updates a version. Not measured alone. |
| Numbers are parsed in one pass. | Not measured alone. Parsing and packing them were a third of a RESP thread. |
| Checkpoints keep old values by page, and servers start theirs out of step. | Not measured. |
| Packets are made 200 KB at a time, and a window's rows lie in blocks. | At 1 Gbit/s the median acknowledgement took 18 and 22 ms, for 53. The uses filled 75% and 65% of the link, for 65%. |

jemalloc gained nothing in one run. Choosing bins takes about 600 ns an update, and waiting for the store's columns about as much. Those are next.

## What was not built

| Plan | Why not |
|---|---|
| Order a closed connection's writes by its last reply's version, with no TCP stamps | A reply counts only if the publisher took it before closing, and a first write has only its handshake, so the stamps would stay. A chain of writes that each close at once would end on its oldest value. Tests hold both. The rule's cost was in its tables. |
| Let a new connection fence the others of its name | It would break pools of connections. |
| Free the store from the transmitter's lock, and run Broadcasters on several threads | Time ran out. Channels take in a version side by side, but one thread makes all packets, at about 12 µs each. |
| Have `ServerCore` return all its effects | Time ran out. |

## Versions on demand

A waiting batch calls for a version as soon as `VersionGap` allows. Three servers carried 20,000 updates a second on 200,000 records, at 40 Mbit/s with no delay.

| | 845ba54b, one run | On demand, two runs |
|---|---|---|
| Send to readable: median, p99 | 28, 49 ms | 10 and 12, 20 and 23 ms |
| The busiest server's cores | 1.2 | 1.7 and 1.8 |
| Unpipelined writes a second, on a quiet feed | 40 | 204 to 303 |

That misses 6 ms and 400 writes. A commit alone took 1.6 to 2.4 ms here. A report still airs after it is applied. The hold between blocks and the poll
every 3 ms are the likely rest, but were not traced.

| What counted versions as time | Now |
|---|---|
| A lineage's number, where the clock is behind | A version counts as 2 ms. An idle feed has a twelfth as many numbers to draw from, and names tell equal ones apart. |
| A request that was held up | The broadcaster adds up the real gaps. |
| The floor's lead of 400 versions | It follows the pace between two saves. |
| The cache's timing, and the meter of fades | `VersionPace` measures the gap from the beacons. |
| The air for silent publishers, and for copying a channel | It follows each version's gap. |
| The lease's 64 entries, the margin of four replayed reports, quiet pages, the sorting of pages | Unchanged. They now cover less time, which can cost air or time but no answer. |
| 16,384 replayable versions; a monitor's 4,096 stamps and waiting reports | Unchanged: 32 s and 8 s. |
| `SCAN`'s cursors | They come round after 18 hours at the least. |

## Overload

Refusing whatever has waited would break a bulk load through `redis-cli --pipe`, which looks just like a publisher that has fallen behind. So a write is refused
only if it lay unread for 2 s while the feed was acknowledging and another connection waited. The status shows the longest wait, and for how long a
publisher has been held back. Only unit tests cover that refusal. In the one overloaded bench, nothing was refused while acknowledgements took 4.6 s, probably because
the writes queued in the publishers.

## `create`

Drafting, parsing, sorting, choosing groups, the pages, the ledger, the rehearsal and the checkpoints now share the cores. Four million records took 45 s in
16 channels, where one channel took 68 s. One thread still splits the file three times, and each channel trains its own models. Twenty million were not timed.

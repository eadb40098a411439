# What an update costs a server

With [lanes](lanes.md), `consolidated` took about 480,000 updates a second. This entry follows the cost from a publisher's socket to the store.
It supersedes that entry's figures for stages and for `create`.

**Unless a figure says otherwise, it is one run on 6 to 12 cores of a machine whose load was 70 to 160 on 32.** Processor times differed by up to a fifth
for unchanged code. Elapsed times only compare with each other.

## What bounded it

We timed each version of a real feed, with 4 million records in 16 channels, 400 Mbit/s, and a million updates offered a second.

| Finding | Evidence |
|---|---|
| The engine waited for packets to be made. | An empty version took 10 ms to plan and 18 ms to apply, where a standby took 0.9. Such a fixed cost also held `VersionBudget` at its least. |
| Training and coding pages took most of the processor. | They had 58 to 66% of all samples, and the search for a tree's splits alone had 26%. Planning and applying had 11 to 14%. |
| Each stage waits for the last of its threads. | The pool's threads ran for 0.75 s in each second, and queued for 2.6. |
| An entry's pieces took a commit each, in turn. | 2.4 MB took 48 ms. |

On twelve cores for three servers and their publishers, 726ce950 took 177,000 and 168,000 updates a second. In turn with it, e236ea6b took 406,000, 407,000 and 404,000.
That includes the sender's changes of the same day. Each run lasted 11 s, all of it during the first training, and a server's memory rose from 2.26 to 2.41 GB with the load.
`SCHED_IDLE` for training and coding made 471,000, but cost a sixth of the air, and was left out. **The full size was not played, so nothing here shows that a million a second are taken.**

## A version of 25,000 updates

This is the `stages` command of [lanes](lanes.md), with huge pages and a server's settings for `malloc`.

| Nanoseconds an update | Forwarding | Choosing, planning, coding and reading back | The same, as serial ms a version | Applying |
|---|---|---|---|---|
| 726ce950 | 81 | 2,516 | 9.7 | 527 |
| With the first three changes below | 69 | 2,224 | 7.9 | 533 |
| With all | 59 | 1,744 | 6.5 | 514 |

| Change | What it gains by itself, in ns an update by `perf` |
|---|---|
| A lane runs its commands in the order of their ids, so it needs no hash table, and its entries lie as they are coded. | Finding, filling, sorting, reading and freeing entries took 500, and now 110. Locating and prefetching rose from 280 to 370. |
| A key is hashed once, where its batch is packed or unpacked. | Noting recent writes, which is serial, took 49 and now 27. |
| A packed number has its length in front, in place of a varint. | Unpacking took 55, and now 29. |
| A column's numbers are sorted by radix. | Sorting took 138, and now 70. |
| Each number is coded into a word of its own. | Coding took 140, and now 86. |
| Edits are copied into their pieces in place. | That took 105, and now 68. |

Reports take 11.28 bytes an update, as before. **Applying gained nothing,** although a number that is not zero no longer needs its flag fetched.
Half of its time is still misses, since an update touches a header and a value in each of about seven columns. Rows would end that, but every coder of pages reads columns.
The RESP parser now reads eight digits at once, and inlines its lengths and hashes. That was not measured alone.

A feed that is behind has versions of 200,000 updates, and one thread mapped, filled and freed their edits and old values. Each version now overwrites the last one's.
With `--interval-ms 200`, the serial part of applying fell from 27 ms to 14, and that of proposing from 15.5 to 13.9.

Where the link is fast enough for more than four threads, the engine and its pool run at a niceness of -5 if they may. In one window of 4 s at -10, planning took 28 ms for 47.

## The log

An entry's last piece now commits with the entry, and the others go eight at a time. None of those moves the head, so they may commit in any order
and more than once, as resent copies always could. At the first doubt, the rest go in turn. These are medians of nine appends through three members, in two alternate runs.

| Entry | In turn, ms | Together, ms |
|---|---|---|
| 0.4 MB | 11.7, 12.6 | 10.7, 6.0 |
| 1.0 MB | 21.8, 22.3 | 19.6, 14.5 |
| 2.4 MB | 47.8, 49.1 | 28.7, 29.4 |

**Planning a version while the one before commits was modelled, and not built.** With 14 free cores, an update would take about 120 ns to plan, 130 to append,
30 to apply and 110 in serial steps. That makes 2.5 million a second, so a burst of three million would end 2 s behind. Hiding the append would make 3.8 million.
But an update takes about 6 µs of processor time over the publishers, three servers and etcd. The burst therefore needs 18 cores before any page is coded or
any terminal runs, and on one machine the processors run out first. The next version would also need the store, the receipts and the ledger as an uncommitted one leaves them.

## Pipelined plain writes

`redis-benchmark -c 50 -P 200` keeps 10,000 writes in flight. With versions 25 ms apart that is 400,000 a second, however quick the servers are.
So a version now comes early once its batches are worth its own air, and no more have come for 2 ms. A steady stream seldom pauses for so long, and keeps its longer versions.
By arithmetic, a tenfold burst on the brief's feed gets versions of about 20 ms, for 1% more bytes.

| Through a standby, on 400 Mbit/s | Writes a second |
|---|---|
| Versions every 25 ms | 401,000 |
| The same, with this rule | 491,000 |
| Versions on demand | 545,000 |

The engine's thread then ran for a quarter of the time, and so did the one that parses. The round trip is the limit, and 600,000 was not reached on these cores.

One unpipelined publisher made 271 to 375 writes a second. Neither gRPC's `poll` strategy nor `GOMAXPROCS=2` for etcd helped: with them it made 243 to 253.
With versions on demand and 20,000 updates a second, a write was on air after 8 to 9 ms at the median, and the broadcaster took 1.05 to 1.2 cores. On `brief` it took 0.8 cores and 0.98 GB,
and a write was readable after 25 ms. Waking threads, in gRPC and in etcd, is the largest part of those profiles.

A terminal that rested for three quarters of an interval after each version made such a write readable after 18 ms. Without that rest, which c7d55924 removed, it took 9.7 ms, and 19 at p99.

## Training and `create`

`create` of 4 million records spent five sixths of its processor time on its rehearsal, and nearly all of that on training.

| Change | What it gains |
|---|---|
| Replacing a channel's rough first model is no longer taken for a sign that its data is being rewritten. | That had made every channel train again and again, after each start of a broadcaster too. |
| One pass over a trait prices both sides of every cut, in whole numbers. | The search takes about a quarter less, where we had expected two thirds. With the change above, the market takes 102.9 MB on air for 102.7. |
| Rows are split without a call for each cell, copied whole, and outlined on a second thread. | The three passes over the file took 13 s, and now 11. On six cores, the shared work bounds two of them. |

Together they took `create` from 136 s to 76 s on six cores. It has since stopped rehearsing the advice that it does not print, and writes its bundles side by side.
Twenty million records then took 81 s on twelve cores, with 297 s of processor time and 12.3 GB. One thread still splits the file three times, and steps through the rehearsal.

## Memory

A server that had loaded 4 million records took 361 bytes for each. Pages now share each column that has one value throughout, such as a currency, until it is written, and the key ledger grows by eighths.
Twenty million then loaded in 5.6 s on six cores, and took 6.6 GB, or 331 bytes each. Their peak under load was not measured.
A checkpoint takes another thread for every 7 million records, so that fewer old values pile up meanwhile.
Letting `malloc` map whole heaps shortened the loading of 4 million records from 1.6 s to 1.25 s. It was left out, since no heap would then be trimmed.

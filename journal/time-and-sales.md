# Time and sales

## The problem

A desk saw only the latest quote. Reports merge the writes of one version, and a watch skips ahead, so no reader could see every trade.
A study had shown that trades work as ordinary records. It left open who numbers them, how a reader learns of a loss, and what they do to the cache.
The air had to stay format 4, and the log and checkpoints had to stay as they were.

## The design

A tape has no state but its entries, which are ordinary records. The planner turns an append into the listing of one key and the removal of the oldest.
So replication, repair, checkpoints, backups, seats and the archive needed no change, and a terminal of 0.6.0 reads the entries by a scan.

| Question | Options | Chosen, and why |
|---|---|---|
| Who numbers entries? | The publisher; a counter in the server's state; a head record; the newest key | The newest key. Publishers cannot share a tape if they number it. A counter changes the checkpoint, and a head record needs a reserved field and one more edit on air. The price is that a tape never becomes empty. |
| What is an id? | A number; a time, as in Redis; a lineage and a number | The last. A time cannot count a loss. A bare number is given twice after a restore, and a follower would then skip the new entries in silence. Clients already parse Redis's `A-B`. |
| What marks a tape's channel? | A flag in the schema; a reserved prefix | The prefix `tape:`. It needs nothing new on air, and routes and rights apply as they are. |
| When do entries expire? | By age; by count | By count, as `MAXLEN` does. An age needs a time in each entry and a sweep of idle tapes. |
| How does a terminal follow? | A new stream in the core; a read at each version; a moving watch | A watch on the keys after its place, made afresh after 64 entries. It keeps new entries whatever the cache drops, and works attached. It is written once, on the public API. |
| How is the newest entry found? | A search in descending order; bisection | Bisection, in a few dozen small watches. The search was written first, but it sorts at most 20,000 records. |

`Watch::start_over` was first meant to serve tapes too. Python calls it after any interruption, also one that lost nothing, so entries would have come twice. A tape goes back to a named position instead.

Two faults were found by reading. A search for an ISIN matched its trades, and a terminal that did not hear them could not call any total by ISIN complete. Searches now pass over tapes.
An append was routed by the tape's name and its entry by its key, so with a channel for `tape:A#` the acknowledgement waited for the wrong channel. It now has its entries' prefix for a key.

A model tester then showed a wrong answer. If a restore's first new entries had expired before a follower returned, 5 withdrawn and 12 lost were told as 7 lost.
The entries alone cannot tell that from a restart of all servers. A third notice, "unknown", would have changed every interface and still left the desk to guess.
So each lineage's first append also lists a record with no values, which stays. A follower reads it when the lineage changes. It costs one key for each tape and lineage.
After two restores a history can lack the follower's own lineage, and nothing then says where the two parted. The follower withdraws everything and begins again, which is always right.

## Measurements

These are single runs on three cores, which one server, the daemon, the publisher and the follower shared. The link had 40 Mbit/s. Each batch had a quote, an addition and an append.
The follower was Python, attached to the daemon, and the delay runs from the publisher's send. About half of it is the daemon's refresh of attached watches, every 25 ms.

| Trades a second | Tapes | Delay: median, 99%, worst | Server | Daemon | Reports for a batch |
|---|---|---|---|---|---|
| 500 | 1 | 17, 31, 35 ms | 0.64 cores | 0.13 | |
| 10,000 | 1, which keeps 100,000 | 18, 33, 46 ms | 1.07 | 0.26 | 53 bytes |
| 10,000 | 20,000, which keep 20 each | 53, 105, 127 ms | 1.40 | 0.55 | 90 bytes |

In the last run the busiest tape kept only 55 ms of trades. Its follower got 3,987 entries, and was told of the other 372.
`kestrel tape` printed 2,500 entries in 23 to 32 ms, and 100,000 in 0.73 s. With `--last 20` it took 18 to 21 ms on either. An entry with four fields took 5 bytes of pages.

A market of 9.6 MB in a cache of 8 MB then got 5,000 trades a second for 45 s, and kept them all. Reads of 300 prices took 2 to 3 ms before, and 2 to 6 ms meanwhile.
The follower lost none, with a delay of 37 ms and 61 ms at 99%. A second one read all 225,000 from the start in 6.4 s, as their pages aired.

## What stands in the way

Expired entries still air their old values, within that share of their channel. The servers plan the air for a tape's pages as for any others.

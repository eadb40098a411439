# What a closed connection may still write

A publisher gives up on a connection, closes it, and writes a newer price through another. The older write must not commit afterwards.

## The rule

**A batch commits over another connection's write to the same field only if its own connection was open after that write was sent.**
`ClosedConnections` judges it as each batch is chosen. It needs no knowledge of where the batch waited.

| Needed | Where it comes from |
|---|---|
| The latest that the other write was sent | The kernel's stamp on its arrival (`DatedSocket`). |
| When a closed connection was last open | Its handshake, or the sending of the last reply that the publisher's machine acknowledged, if no close had come by then and no input waited. Or a time since which 16 MiB have come, more than any backlog. Input without a close is no evidence, since the network may deliver it in parts. |
| When an open one was | Its origin polls the socket as it makes each request. While it has batches out, it makes one after each entry, and one after each that had batches. A batch waits for that word, and is refused if none comes for 1 s. |
| One time for two servers | `OriginClock` bounds the difference of their local clocks from the order of requests and answers. No wall clock is used between servers. Writes through one server are compared exactly. |
| Writes before the broadcaster took over | [Each entry has their footprints](bugs/write-and-close-refused.md). |
| Writes that it never saw, or has forgotten | They count as having been to every key. |

Nameless connections have a queue each, so a newer write could pass an older one for ever, and always leave it something to wait for. So one passes
another only once that one's connection has looked open since. A dead server's backlog therefore goes first.

No threshold decides whether a known close is honoured. Those that remain bound a wait, or cover what no rule can: a close that trails its write gets 50 ms and ten round trips,
and a server that was out of touch for 1 s refuses what waited, even on open connections.

The broadcaster remembers the last 500,000 writes, and about 32,000 from before it took over. A `DEL` or an `HDEL` counts for every field, the session
counts as a field, and fields that are 64 apart in the schema count as one, since a note has one mask of 64 bits.

## Options

None of the others was built, so they have no figures.

| Option | Why not |
|---|---|
| Refuse every write of a closed connection. | `echo HSET ... \| nc -N` is ordinary use. |
| Stamp writes on arrival, and let the later stamp win. | A write that the network held up arrives last. |
| Refuse whatever is overtaken, open or not. | Two live writers of one key would refuse each other. |
| Compare versions, or the feed clock. | A version is 25 ms long, and a standby sees it late. A script that sends each write on a new connection would lose its newest. |
| Date input by `TCP_INFO` alone. | Its tick of up to 10 ms cannot tell such a script from a publisher that gives up at once. |
| Keep a note for each field. | A wide record would take dozens. A note has a mask of fields instead. |

## Cost

- A server makes up to twice as many requests while it has unanswered batches, and polls each of their sockets for each.
- Each written key is looked up, as well as noted. The notes take about 190 MB at most by calculation, where they took 45.
- A write that races another connection's to the same key, through another server, may wait one more version. After 50 ms without a reply on its connection, it waits 50 ms.
- A closed connection's batch is refused in some cases where it was in fact the later: if the same field was written since its last round trip, or under
  about one round trip between servers before it. That now includes numbered batches, but never a repeat.

On three servers and a busy machine, one run each. A chain is 30 writes of one key, each on a new connection that closes at once, and was sent ten times.

| | Before | After |
|---|---|---|
| Write, close, and write elsewhere with no delay: undone, of 150 | 75 | 0 |
| A chain through one server: refused of 300, and chains that ended on an older value | 11, and 2 | 3, and 0 |
| Through each server in turn, 5 ms apart | 0, and 0 | 0, and 0 |
| The same with no pause, so that they race | 4, and 3 | 197, and 8 |
| Three pipelines, on the same keys and on their own: writes a second, none refused | 379,000 and 332,000 | 356,000 and 317,000 |
| Six connections that each wait for their reply, on one key | 24.9 ms | 24.9 ms |

## On the way

A model tester broke the first version in three ways, on real processes.

| Trigger | Undone before | Cause | Fix |
|---|---|---|---|
| The path fails just after `connect()`. | 6 of 6 | The handshake was dated by its last packet, which was held up too. | Its round trip is taken off. |
| The first of two held-up segments writes another field of the same key. | 4 of 4 | The connection's own write replaced the note of its rival. | Each key has the latest writes of two connections. |
| A publisher with a backlog closes only its sending half. | 4 of 4 | Its close waited behind the backlog, while it took replies. | A reply counts only if no input waited. |

None is undone now, in as many tries. The tester also wrote and closed through one server, and then through another. The newer write was refused in 21, 15, 5 and 0 of 30, at gaps
of 0, 0.2, 1 and 5 ms. A request now says how long ago the last answer came, and that is 13, 3, 0 and 0. The rest is inside the servers' round trip, where they cannot tell the order.
Before this rule it was 3, 2, 1 and 2, but the older value stood in 11, 7, 5 and 4. The figures under "Cost" are of the first version.

## What is left

If the network, not the server, holds a backlog up, a half close behind it cannot be told from a publisher that is still sending.

A write that arrives well ahead of its close, or through a proxy that takes the replies and holds the writes, is byte for byte a new write on an open connection.
So is [one that is sent again](bugs/032-plain-writes-apply-twice.md).
[Some writes that each close at once](bugs/racing-writes-end-on-the-older.md) cannot be put in order.

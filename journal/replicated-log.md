# The log on etcd

## The problem

Terminals must answer again within 1 s of losing the broadcaster. In the worst case that server also held
etcd's leader, so an election (200 to 400 ms) and the takeover (300 ms of silence) both have to fit. A follower
forwards a proposal to the leader it knows and never sends it again, and etcd gives up on it only after 5 s.
A takeover tried at 300 ms would often be swallowed in this way.

etcd was chosen beforehand, over libraft 0.15 (unmaintained, and seen to acknowledge a write that one disk
held) and NATS 2.9 (acknowledges before it syncs).

## Sending again

| Option | Verdict |
|---|---|
| One request, with etcd's timeout | Not built: 5 s whenever the proposal is swallowed |
| Cancel after a short timeout, and retry | Not built: on a disk slower than the timeout, no attempt ever finishes |
| Keep every copy in flight, add one each 70 ms, take the first answer | Chosen |

With the leader killed 25 times and paused 25 times, the next commit came after 215 to 364 ms, median 286,
the same for both. That is the election alone. After ten copies the interval doubles.

The price is that the first answer may be a refusal caused by our own earlier copy. So an entry's key holds its
epoch and checksum, and the refused branch of the transaction reads it. A takeover stores a number that the
process drew, because a name is not enough: a restarted server has the same one. Where the evidence is gone
(the entry is trimmed, or the epoch has moved twice) the result is "unknown", never "refused". A seeded test
crashes servers at random under competing writers, and holds every "committed" and "refused" against the log.

## Following

This etcd's watches are reported to repeat, skip and stall. Rather than resume a watch from a revision and
reason about each of those, the watch starts from "now" and is only a hint. An event is used if it is exactly the
next version. Anything else, or 80 ms of quiet, leads to a read by version. Revisions then mean nothing to us,
which later let a log move between etcd clusters under a running server.

One thing was missed at first. After a restore, a server that had kept running followed the new lineage's log
from its old version and epoch, both higher than the new ones, and would have been told nothing. The follower
now stops and reports the head when the lineage changes.

## Memory

Trimming does not bound etcd's memory: raft keeps 5,000 entries beyond its snapshot interval, and that number
has no flag in 3.4. With the interval at 1,000, and 12,000 appends of 100 KB, one run each on a busy machine:

| Go's collector | Peak heap | Append p50 / p99 | Peak heap at 6 KB |
|---|---|---|---|
| Default | 1,269 MB | 3.5 / 7.5 ms | 110 MB |
| `GOGC=30` | 822 MB | 4.7 / 19 ms | 69 MB |

We took the smaller heap, since 19 ms is well inside the 100 ms allowed for an acknowledgement. The database
peaked at 244 MB in use in both runs without any defragmenting.

## Smaller choices

- The client API is a unix socket in a private folder. It needs no port, certificate or etcd roles, and only
  the local member is ever used. A server whose member dies is out of the log until it has a new one (about
  0.3 s with a short log), and another server takes over.
- Pieces lie outside the watched keys, and touch one small key inside. Otherwise a large entry would cross the
  socket twice. A 4 MB entry commits in 73 ms.
- etcd's `--strict-reconfig-check` is off. It refuses a learner for 5 s after any start, and for as long as any
  voter is down, so one of five could not rejoin while another was away. The disk rule makes its own checks.

## Keeping other local users out

A loopback feed had no certificates, and etcd's peer port takes raft messages from anybody. The supervisor's port and the
servers' own calls were as open. Settings already written had to open unchanged, so the cure could need no new file.

| Option | Verdict |
|---|---|
| Unix sockets between the servers | Not built. Bundles do not know each other's folders, and may have different owners |
| Ask the kernel which user holds the other end | Not built. etcd would need a proxy |
| Certificates from the signing key | It is the one secret that old bundles share, but it differs between them during a rotation |
| The same, saved in `peer.key` at the first start | Chosen. New feeds get a random one. Every feed now takes the same path, with TLS |

Each server derives the authority's key from the secret and certifies itself. The certificates are good for all time, since a
loopback feed never before depended on its clock to form a quorum.

## Allowances for etcd in 0.5.0

A large entry's pieces go side by side, and only the last moves the head. An unanswered append is sent again after 70 ms, because a
dying etcd leader swallows requests. etcd's watches are only a hint: a follower reads by version whenever its watch
skips or is quiet for 80 ms. etcd keeps its last 5,000 to 6,000 entries in memory, whatever is trimmed. So the broadcaster puts
empty writes among large ones, which keeps their average to 48 KiB. etcd's leader drops none until 30 s after it has sent a snapshot,
as it does to each server that starts. So batches that read slow down while any member holds over 640 MiB.

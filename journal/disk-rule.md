# Trusting no disk

## The problem

Raft assumes that a disk never forgets. If A and B acknowledge 100 writes while C is behind, A stops and B comes
back with an old disk, then B and C elect a leader with none of them. An old disk looks like any restart, so
every start has to be treated as one. With a quorum of others that is easy: be removed, and rejoin as a learner.
The hard case is when there is none.

## Options without a quorum

| Option | Verdict |
|---|---|
| Restart the best log with just enough partners that no election can pass it over | Not built. It fails when the best log's membership has no majority left, so a second way is needed anyway, and stale disks still vote |
| `etcd --force-new-cluster` on the best log | Not built. It cuts the log at the commit index on disk, and a follower holds an acknowledged entry before it learns of the commit |
| `etcdctl snapshot restore` of the best database | Not built. The database lags the write-ahead log, by up to 100 ms of entries |
| Read the database and the write-ahead log ourselves, and copy the result into a new cluster | Chosen, for every case |

The last costs about 300 lines of readers. It works because our transactions compare only values, so they can be
replayed on a map. It leaves one path where there would have been two, and one server is not a special case. The
same reader tells the operator which version each disk holds. A whole restart takes 3.2 s with 240 MB of log.
The risk is that we depend on etcd's files, so the tests read folders that real members wrote: torn, with a flipped
byte, with an old database, and after a snapshot from the leader.

## What the plain statement of the rule left out

Each of these is a switch in the spin model, and the search fails without it.

| Part | The story without it |
|---|---|
| No member restarts in a used folder | The one above |
| The old folder is kept until the new member is whole | A joiner discards its log, and the disk of a seeder that is still alone fails. One fault has become a double loss |
| The log opens only once a majority votes | A seeder alone acknowledges a write, and loses its disk |
| A promise names the stop that was reported | Reports are not simultaneous. A supervisor says "stopped", joins a live cluster and takes writes, while a slow seeder goes on from an older log |
| Generation numbers are promised on every disk first | A seeder's disk is rolled back, the number is used again, and two different logs cannot be ranked |
| Servers that never voted have lost nothing | A crash during the very first start looks like two lost disks, and waits for an operator |

These were found by reasoning before the model was written. The model found no new flaw, and the switches are
what shows that it could have. One of them exposed a flaw in the model itself: the check *passed* without the
stop in the promise, which nearly persuaded us that it was needless. The model heard the supervisors in a fixed
order, which happened to agree with how ties are broken. The code asks all at once. With any order allowed, the
search lost a write in 1.3 million states.

| Search, three servers | States | Time | Result |
|---|---|---|---|
| Two generations, one write (in the tests) | 7.2 million | 19 s | no error |
| Two generations, two writes, hash-compacted | 29 million | 49 s | no error |
| Three generations, one write, hash-compacted | 218 million | 644 s | no error before its 8 GB ran out: incomplete |

Removal is by member id, not by name. A request that waited in a paused sponsor could otherwise remove the
server's *next* member and leave one voter alone. For the same reason another server's abandoned learner was
evicted only while three voted, which [a later try](sites-and-silent-voters.md#an-independent-try) superseded.

## What it costs

- Three servers stop when one is down and another restarts, until the third returns or the operator vouches that it
  is off. Bare etcd would carry on, and would usually be right.
- With five servers, two missing logs and a third disk put back from a copy can lose a write without notice.
- A member is stopped only when every supervisor answers. Stopping sooner is just as safe, but would turn a short
  partition into a full restart.

## Two of five

The first rule seeded with one log missing and never with two, since the voters can shrink to three and a write is then on
only two disks. So five servers that lost two and restarted a third demanded a new lineage, although a majority had kept their disks.

| Option | Verdict |
|---|---|
| Allow any two | Loses a write: take d and e off, write on a and b, lose a and b |
| Never let fewer than four vote | Not built. `replace` could no longer give three servers slack for one more loss |
| Record the voters in keys of our own | Not built. The key and etcd's change are two entries, and old disks lack it |
| Read etcd's own membership from the best log | Chosen. The first commit that this log lacks needed a quorum of those voters |

The same knowledge lets three voters restart while the two that were taken off stay silent. We reasoned that part out, wrote
it, and were wrong three times. The five-server model found each within seconds, where the tests on real members had passed.
Each time a change of membership was in one log but not committed, the operator excused two servers, and the generation that
followed was later hidden by two silent servers and an emptied disk. So the rule now weighs the voters both before and after the
last change, and spares nobody while that change is pending.

We did not run five servers in the model of the messages, which has 7.2 million states for three. The second model makes
a seed one step, and explores only one of the choices that differ by swapping servers.

| Search, five servers | States | Time | Result |
|---|---|---|---|
| Three steps from five voters | 466,000 | 21 s | no error |
| Three steps from three voters (in the tests) | 557,000 | 24 s | no error |
| Four steps from five voters | 12.6 million | 515 s | no error |
| Four steps from three voters | 13.6 million | 561 s | no error |

## Where the voters are read

We first took them from the `members` bucket of etcd's database, corrected by the write-ahead log. etcd 3.5.1 to 3.5.19 never write a
promotion to that bucket. Once the promotion had left the log, a voter looked like a learner, and on a real 3.5.16 two stale logs and an
empty one outvoted an acknowledged write. Our stand-in for 3.5 was 3.4 underneath, so it could not show this.

| Option | Verdict |
|---|---|
| Refuse those versions | Debian 13 ships one |
| Count every learner as a possible voter | Five servers would wait for `recover` where they need not |
| Keep the voters in a file of our own | Not atomic with raft's change, and existing disks lack it |
| Read raft's snapshot file | Chosen. With the log after it, it is what raft itself starts from, it has a checksum, and existing disks have it |

## A dead server's name

A joining etcd matches the members that it was given against the cluster's, pair by pair. For lists of URLs that differ but have one
length, it resolves both, and retries for 30 s. A restart took 30.6 s in place of 0.8 s once a dead server's name was gone.

| Option | Verdict |
|---|---|
| Enrol members by IP address | Their certificates name hosts |
| Remove the dead member first | Changes the voters because of DNS |
| Give each member a different number of URLs | Chosen. etcd then tells the lists apart without resolving. It leans on the order of etcd's checks, which a test pins, and holds on 3.4.23 and 3.5.16 |

## One cut link

Cut the link between etcd's leader and one follower. That follower could not write, so after 5 s it replaced its member through
the third server, as a learner that the leader could never feed. That left two voters. Publishing stalled, and in our
reproduction did not resume in 120 s. We read the cause from the code, not from a trace: the joiner could not hear that the leader had a clogged
connection, so the removal froze it. The third server then heard everybody and no writer, and stopped for a seed, which the
leader, hearing only one, would never agree to.

Now only the leader sponsors a join, and no member stops for a seed until every running member hears every server. In four
runs with a 22 s cut, from the leader or between the followers and with or without a restart, the longest wait for an
acknowledgement was 0.2 s, polled every 50 ms.

## What only separate machines showed

On loopback a killed process resets its connections. A machine that loses power says nothing, and etcd's leader
goes on writing to it until the socket is full. When that server came back and asked for its old member to be
removed, the leader waited for the blocked write while it held the lock that all its sending needs. With two of
five away there was no quorum without the leader, and the air stopped for 2.2 s. It took 3.1 s when we made it
happen again. With three servers, one loss would be enough. So the safe step, rejoining, was itself an outage.

Our first guesses were a slow dial and an election. etcd's log settled it: the removal began at one instant, and
ended exactly when the connection was reported lost.

A fixed wait before every rejoin would have covered it, but must be about 15 s and would slow every clean restart.
Instead each supervisor looks in the kernel's table for a connection of its member that is full and timing out,
and a joiner waits while anybody has one. That wait was 2 to 6.4 s wherever it arose, and the air did
not stop again.

The same trial found that gRPC's own resolver waits for DNS even for a name in `/etc/hosts`, and that a command
could crash at exit when OpenSSL was torn down under a handshake (2 runs in 60).

Joining through a snapshot often takes 5 s longer than it should. It looks like etcd's learner waiting out a
timeout on its own announcement, which the snapshot already holds. We did not confirm that, and left it.

## The rule in 0.5.0

An acknowledged entry is always on two
disks, and on three while four or five servers vote. That decides what a seed can do without:

| Missing | Can the log be seeded? |
|---|---|
| One log | Yes |
| Two logs of five | Yes, unless those two were a quorum of the voters before or after the last change of membership |
| Half of the logs | No. It takes `kestrel recover`. |
| A silent server that does not vote | Yes, if three or more vote and all of them answer, at most one log is missing, the last change of membership is committed, and no later generation was promised |
| A silent server of three that does not vote | Likewise, if one of the two voters has run without a break |
| One silent voter of five servers | Yes, if four or more voted before and after the last change of membership, no log is missing, and no later generation was promised |
| Any other silent server | Only after `kestrel replace --confirm-off`. It then counts as a missing log. |

The voters are read from raft's snapshot file and write-ahead log, since etcd 3.5.1 to 3.5.19 do not record promotions
in their database. If that file is damaged, a seed does without one log at most.

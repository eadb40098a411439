# A closed connection's writes committed over later ones

**Found by** a model tester, on real processes.

**How it showed.** A standby was cut off for 10 s, and closed a publisher's connection after 9. The publisher sent its
unanswered writes to another server, and then a newer price. When the cut healed, the standby forwarded the last 4 s of
the closed connection's writes, and the price went back for good.

**Cause.** Nothing withdrew a batch once its publisher could have given up on it. That was so wherever it waited: in the
socket, behind a read, in the forwarder, or on its way to the broadcaster.

**Fix.** One rule, that a write goes on promptly or is refused, is kept in each of those places.

| Where the write waits | What ends it |
|---|---|
| In the forwarder, behind a write whose outcome is unknown | It is refused at once, and is not offered to a later epoch. |
| In the forwarder, after its connection has ended | It is held for 300 ms, not 4 s. A client that only closes its sending half still gets its replies. |
| Behind a read, after its connection has ended | It is refused once the connection has had no reply for 300 ms. One that is wholly closed resets at its first reply. |
| At the broadcaster, on a feed without credentials | The origin says that the connection has ended, and no other batch passes its batches. |
| Anywhere in a server that then replays over 1 s of versions | It is refused, as is input that had piled up in the socket, or that the kernel dates before the replay. |
| On its way to the broadcaster | A request names the last version that its origin had applied. The broadcaster refuses one that is over 1 s of versions old, plus 1 s for each 5 MB. |

**Options that were dropped.** A deadline by the clock would refuse writes at every slow takeover, and would rest on
clocks. Versions are the better measure, since another write can be acknowledged only in a version. Stamping each batch
when it is parsed fails too: a long pipeline waits for thousands of versions with no fault.

**On the way.** A model tester broke the first fix in two places, which are the third and fourth rows. The tester also
found that a publisher that never lets its socket run empty was refused for ever after one lapse, so that now ends after
16 MiB. An end-to-end test of the fourth row passed without the fix, and became a unit test.

A third tester broke those two rows again. Two connections that had both ended went in fair order, and now go in the order
of their ends. And time in the socket of a paused server was not counted, so the kernel's time of arrival is now used.
That tester also measured a cost: behind bulk senders that had closed their sending halves on a full link, 5 of 28 small
writes were refused, where none was before. That is only on a feed without credentials.

**A write that the network held up** was first caught by the silence before it, which left [five ways through](closed-connections-still-undo.md).
[One rule at the broadcaster](../closed-connections.md) has replaced that and the fourth row.

**A close that trails a backlog.** After an outage, TCP starts again from one segment, so the close comes several round trips behind the first held-up write. The broadcaster
waited 50 ms for it. It now waits ten of the connection's round trips more, up to 0.9 s, and the server acknowledges input at once, since each delayed acknowledgement cost 40 ms.
On real processes, with a path that was delayed and cut in user space, a publisher sent its writes into the cut, closed, and wrote a newer value by a short path:

| Round trip | Undone of 3 before, with 1, 100 and 1,000 writes held up | After |
|---|---|---|
| 1 ms | 0, 1 and 0 | 0, 0 and 0 |
| 30 ms | 1, 2 and 3 | 0, 0 and 0 |
| 120 ms | 0, 3 and 3 | 0, 0 and 0 |

The cost is that a write on an idle connection waits that long if another connection has written its field meanwhile, and its publisher's other writes wait behind it.
`ClosedConnection.NorOneWhoseCloseComesSeveralLongRoundTripsBehindIt` is the test.

**What else a server might go by.** None of these was built.

| Evidence | Why it does not do |
|---|---|
| How long the bytes were on their way | A segment that was lost leaves no trace at the receiver, and its resend has a fresh TCP timestamp. A proxy that holds bytes sends them in new segments. |
| A newer connection of the publisher has written the field. | So it has whenever a pool grows, or an operator corrects a price with `redis-cli`. The old connection's next write would be refused, and stock clients do not resend a refused write. |
| Close the older connections when a newer one writes. | A pool opens them again, and those are then the newer. Clients without a pool just fail. |
| Send a byte before committing, which a closed socket answers with a reset. | RESP has no byte that means nothing, and the reply's first byte gives its outcome. Urgent data can end up in the stream. A keepalive gets no reset. |

A model tester measured what that wait costs a distant publisher whose pool of three connections writes one field in turn. At round trips of 20, 80 and 250 ms the median write took 0.34, 0.98 and 1.18 s,
where it had taken 0.12, 0.17 and 0.33 s. Other connections with its credential wait too. One connection is not slowed. The fix is kept, since the bug undid acknowledged writes.

**What is left.** If the close is later still, as behind a larger backlog or a second loss, or never comes, the server gets just what it would from a pooled connection
that was idle and then wrote, which must commit. Any rule that refuses the one refuses the other. It is [a limit of plain writes](032-plain-writes-apply-twice.md).

**Cost.** A server that lags by over 1 s refuses writes that it used to delay. The peers' protocol is version 4. The broadcaster
notes every key that is written, in about 45 MB at most by calculation. Its time was not measured.

**Tests.** In `inflight_batches_test.cpp`: `NothingMoreOfAStreamIsOfferedAfterAnUnknownOutcome` and the four after it. In
`session_test.cpp`: `WritesThatWaitedWhileTheServerWasOutOfTouchAreRefused` and `AConnectionThatEndsHurriesItsWrites`.
`SequencerTest.ARequestThatWasHeldUpOnItsWayIsRefused`. `ClosedConnection.*`, `test_closed_connections.py`,
`TheBroadcasterLetsNoNewConnectionPassOneThatHasEnded` and `APublisherThatNeverPausesIsBelievedAgainAfterWhatCouldHavePiledUp`.

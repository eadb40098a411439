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

**A write that the network held up.** A client that gives up closes its connection, and the close travels right behind the delayed
bytes. So a write that follows a silence of 100 ms may have been sent as that began. The broadcaster remembers who last wrote each of at
least 400,000 keys. If the connection has ended, and another of the same publisher has written one of the write's keys since then, it is
refused. Such a write waits 50 ms for the close. A new broadcaster refuses any that may be older than its epoch. Refusing every write that
comes with a close was dropped, since `slow_program | nc -N` sends just that.

The same check guards the broadcaster's queue. So ended connections go first only while no batch has waited 300 ms, and no longer
get others' writes refused on a full link.

**What is left.**

| Case | Why | Expected failure |
|---|---|---|
| The close does not come with the write. | The server gets just what it would from a client that waited and then wrote, which must commit. No server can mend that. | `test_a_write_that_the_network_held_up_on_an_open_connection_does_not_undo_a_later_one` |
| Without credentials, a standby is killed while its writes wait at the broadcaster. A model tester saw 4 of 12 such kills undo a later write. | Nobody says that its connections have ended. No fix was tried. An overtaken write could wait until its origin has been heard from again. | `ClosedConnection.TheBacklogOfAServerThatDiedUndoesNoLaterWrite` |

A write that is held up for under 100 ms is not caught either, as the expected failure `AWriteThatWasHeldUpOnlyBrieflyUndoesNoLaterOne` shows.
Nor is a write caught whose whole connection was held up, or whose key the broadcaster has forgotten. Only numbered batches are safe there.

**Cost.** A server that lags by over 1 s refuses writes that it used to delay. The peers' protocol is version 4. The broadcaster
notes every key that is written, in about 45 MB at most by calculation. Its time was not measured.

**Tests.** In `inflight_batches_test.cpp`: `NothingMoreOfAStreamIsOfferedAfterAnUnknownOutcome` and the four after it. In
`session_test.cpp`: `WritesThatWaitedWhileTheServerWasOutOfTouchAreRefused` and `AConnectionThatEndsHurriesItsWrites`.
`SequencerTest.ARequestThatWasHeldUpOnItsWayIsRefused`. `ClosedConnection.*`, `test_closed_connections.py`,
`TheBroadcasterLetsNoNewConnectionPassOneThatHasEnded` and `APublisherThatNeverPausesIsBelievedAgainAfterWhatCouldHavePiledUp`.

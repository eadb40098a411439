# One flipped bit in a running member's database gave two broadcasters

**Found by** a model tester, on three real servers.

**How it showed.** A bit of `state/epoch` flipped on a standby. Its member refused every append, its server claimed the
next epoch there alone, and both sides acknowledged writes and called themselves healthy.

**The cause.** Each member judges a transaction's conditions by its own database, and its answer was taken for the
cluster's.

**The fix.** Conditions compare each value and its checksum, so a damaged member can only refuse. That is not enough: a
page that is misread once leaves the member at an earlier state with good checksums, where it alone would take a claim.
So a refusal writes a key that closes that place in the log. Sound members refuse only at places that they have passed. A
member whose present place is closed, or whose state fails a checksum, is replaced.

The supervisor also reads through the entries in turn, because etcd's leader would pass damage that nobody reads to every
server that joins. Such a member gives up the leadership, and is replaced once the others have a quorum without it.

Asking a second member to confirm each write was the other way. It adds a round trip to every version, and the local
follower could deliver the entry before the answer came.

A second defence does not rest on etcd. A server neither claims nor appends while it knows that a later version than its
own has been heard. A monitor counts nothing more of an epoch that has aired a version with another stamp than its own
log's. Two broadcasters are never healthy. A monitor does not wait for its log before it vouches, since a standby that is
busy applying would then look like a dead link. So it cannot judge a report that it hears before it has the entry.

**The cost.** Three more comparisons and one more key in an append, and in each of the supervisor's probes a local read of the state and of
up to 32 entries.

**The tests.** `RunningDamage.*`, one each of `FailoverCoreTest`, `LargeReports` and `FeedHealth`, and
 `Damage.AMemberThatRefusedAWriteOnceTakesNoOtherInItsPlace`.

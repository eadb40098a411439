# Damage on etcd's leader reached every server that restarted

**Found by** model testers, on three real servers.

**How it showed.** One bit flipped in an entry on etcd's leader. A server that restarted copied the damage and deleted its
own sound log. After a rolling restart all three held it, each left as its scrub came to the entry, and the feed stopped
with "no server has a log". A bit in an old revision ended every learner instead, 198 times in 150 s.

**The cause.** etcd's leader sends its database as it is, and nobody checked the copy. The first defence was a scrub on
each member, but a pass takes a minute or more. A damaged member also counted on voters that were about to leave.

**The fix.** A learner checks the state and every entry of its copy before it is promoted, and so before its server
deletes the old folder. If the copy is damaged, or the learner ends, it asks its sponsor to give up etcd's leadership,
and joins through the next leader. A member whose scrub finds damage says so in its status, and leaves only if a majority
of sound members can write.

Checking after the promotion would have been simpler, since a learner takes no transactions. But the member could then
have been half of a quorum for writes that its old folder lacks.

**The cost.** A join reads the whole log once more. A learner that ends through a fault of its own moves etcd's leadership,
at most once in 30 s for each member. So a damaged member that becomes leader again can keep the next server out for that
long: the second restart took 11 s to over 20 s in four runs, against 2 s with the damage on a follower. If every voter holds damage, nobody joins until that entry is trimmed.

**The tests.** `DamagedLeader.*`. No test shows two members that are damaged at once.

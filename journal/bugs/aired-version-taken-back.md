# A version that had aired could be taken back

**Found by** the simulation of the supervisors, as [the memory](../memory.md) was built. It came with that cure, since a crashed majority used to wait for every server.

**How it shows.** Of three servers, a broadcasts and c has crashed. The process of b stalls, while its etcd member runs on. A write commits on a and b, airs, and is not acknowledged. Then a is lost and b crashes,
and b gets a copy of its disk from just before the write, with no reboot. The memories of b and c prove their disks, and they go on. A terminal that had shown the new price shows the old one, under a new lineage.
The simulation meets it in 9 of 10,000 stories of three servers and in 1 of 10,000 of five, though it puts back the oldest copy that the memory allows on purpose.

**Cause.** A version airs once etcd has committed it, which a majority of the disks decide. A server remembers a version only once it has applied it, which is later.

## Why no rule for seeding can cure it

Take two stories in which a proposes a version, and then all three servers crash and b and c return.

1. The version reached no other disk, and did not air. Every crash of a busy feed may end so. The two must take writes within 5 s.
2. It reached b's disk, committed and aired, and b crashed before it had applied it. Its disk was then put back to the moment before. The two must not go on.

The disks and the memories of b and c are the same in both, so they decide alike. A program can avoid the rewind only by making the second story impossible: **a version must not air before a majority have it in memory.**
So this is a trade, and no limit of every program.

## What was weighed

None of these was built for 0.7.0.

| Option | Verdict |
|---|---|
| Wait for the silent server that may have broadcast | It waits in the first story too, as 0.6.0 did, until an operator acts. |
| Remember each version as it is proposed, beside its commit | It costs no time on the air. But a version that is remembered and on no disk is the first story, so the two would wait. |
| Remember the last version heard on the air | It narrows the moment. In the test, b stalls and c is off, so neither hears anything. |
| Know a copy by its files' inodes and times | It would pass the test, which copies files. A copy that is only milliseconds old is far more likely to be a snapshot or a replica of the volume, and those keep both. |
| Air a version only once it is saved | It cures it. Every update would air later by the standbys' time to apply it and a round trip, which is 8 to 25 ms between the sites that we measure. The air would also stop whenever only acknowledgements do now, as beside slow standbys, or with two of five left. Reports, pages, replays and beacons would all have to wait. |
| Send each entry to the standbys' memories beside its commit, air it once both have ended, and seed from the disk and the memory together | It cures it with no further round trip. It is a second replicated log, which doubles the traffic between the servers, and the models would need it first. |

A second model found the two stories sound, and the "only" too strong: with at most one old disk, a version could also air once one more disk than a majority has it. That stops the air whenever one of three servers is off.

**Fix.** The broadcaster has a majority remember each commit before it applies or airs it, and a server that remembers a commit which the best log lacks does not count as proved.
[The design](../airing-what-is-remembered.md) has the cost.

**Tests.** `test_a_version_that_has_aired_outlasts_a_copy_from_just_before_it` is now a plain test, with and without the stall. The simulation's judge allows no loss of an aired version, and `MEMORY_UNTOLD` shows the fault in the model.

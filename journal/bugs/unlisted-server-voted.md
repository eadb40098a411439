# A server that the others did not list became a voter

**Found by** a model tester, on real servers.

**How it showed.** While growing to five, the two new servers were started before the three had been restarted. They joined etcd as voters. Once they were
off again, one death stopped the feed. With them on, a write was acknowledged on a quorum that the three did not know, and was lost at the next seed.

**The cause.** Supervisors checked only the feed's id, and each counted majorities by its own list.

**The fix.** Each gives its list of names with its status, and takes one whose list differs for silent. The waiting server says why.
[Voters that no list names](shrinking-lost-writes.md) also count as lost logs.

**The cost.** A server that restarts between the edit of its settings and the restart of all waits for that restart.

**The test.** `test_growing_from_three_servers_to_five`, which now starts one new server early.

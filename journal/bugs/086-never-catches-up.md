# A restarted server fetched checkpoints for ever

**Found by** a model tester, with 2 million records, a checkpoint every second and 500 Mbit/s between servers.

**How it showed.** Fetching and loading took 3.7 s, by when the log was trimmed past that checkpoint. Every copy stayed: 2.1 GB
after 39 s.

**The cause.** Trimming looked only at a majority's checkpoints, and only writing a checkpoint deleted old ones.

**The fix.** A heartbeat says that its server reaches the log and is catching up, and nothing is trimmed meanwhile. A server
with a full disk does not say so, as it may never finish. A fetch first deletes all but the checkpoint that is held.

**The cost.** The log may grow to 1 GiB meanwhile. Past that it is trimmed as before, so a server must fetch and load a
checkpoint in less time than the feed takes to log 1 GiB.

**The tests.** `FailoverCoreTest.TrimsNothingWhileAServerCatchesUp` and `Checkpointer.AFetchLeavesNoSpareCopies`.

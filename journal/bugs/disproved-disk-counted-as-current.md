# A disk that its own memory showed to be old counted as current

**Found by** the simulation of the supervisors, and then shown on real processes by a model tester.

**How it showed.** Of three servers, one had an old copy of its disk and another an empty disk. The feed went on without an acknowledged write, and was healthy. The old disk's machine had not rebooted, and remembered that write.

**Cause.** A memory that did not prove its disk was merely withheld from the status.

**Fix.** A disk that lacks a version which its server has applied counts as a lost log, and the server says so in its own log. Even a memory that is out of date shows that, since it can only have too little.
Terms and indexes do not count for this, since a leader may name ones that a sound disk has yet to get.

**A second fix.** A model tester then lost a write beside a copy from before a restore, and beside two copies of which only one had its memory. Counting lost logs was not enough.
Each server now reports the last commit that it was told of, and no log goes on below one. A later history counts only beside a copy from before it, since emptying disks is how an operator gives a history up. `reunite` also says that a disproved survivor may have lost updates.

**Cost.** Two such disks of three now wait for `kestrel recover`, also when all disks were put back together without a reboot. They used to lose the writes unasked.

**Left.** After a reboot nothing shows that the copy is old, which stays a stated limit. A lone server was mended [later](lone-server-went-on-from-an-old-copy.md).

**Tests.** `test_a_copy_beside_an_empty_disk_is_known_by_its_own_servers_memory`, `DiskRule.NoLogGoesOnBelowACommitThatAnyServerRemembers`, `DiskRule.ADiskThatItsMemoryDisprovesCountsAsLost`, and `MEMORY_UNHEEDED` in the model. The simulation's judge no longer excuses such a loss.

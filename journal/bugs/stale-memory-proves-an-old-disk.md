# A memory that was out of date proved an old disk

**Found by** a model's reading of 0.7.0, and then shown on real processes by a model tester.

**How it showed.** Two of three servers went on without the third, and an acknowledged price was lost. One of the two had an old disk, and a memory of the same age.
That followed a run as another user, a run that could not use its folder in `/dev/shm`, or a memory that was put back along with the disk.

**Cause.** A memory was believed whenever the disk held all of it. Nothing tied it to the last run, or to the very disk that it had seen.

**Fix.** Each run touches a mark on its disk and one in its machine, and a memory proves nothing unless both are as it left them and the clock has not been set. [The design](../whose-memory-it-is.md) says what is left.

**Tests.** `MemoryFileTest` has one test for each way. `test_a_machine_that_is_put_back_with_its_memory_proves_no_disk` runs real servers. The simulation's stories have runs that keep no memory, and the model has `MEMORY_STALE`.

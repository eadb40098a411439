# Tying a memory to its run and its disk

**Problem.** [The memory](memory.md) proves a disk that holds all of it. That is sound only if the memory is of the server's last run. A model tester [lost an acknowledged price](bugs/stale-memory-proves-an-old-disk.md) in three ways in which it was not.

In each, the two servers that go on see exactly what they would see if the third had been down all along. So no rule between servers can help. The evidence must be on the machine, and outside the disk.

| Option | Verdict |
|---|---|
| Remove the memory | It is safe, but any crash of a majority would again wait for every server or for an operator. That is far commoner than an old disk. |
| A random number for each run, on the disk and in the memory | Not enough. A copy of the disk brings its number back. |
| One memory for all users | Anybody could then write a proof. It also does nothing for a run that cannot open it. |
| Each run leaves a new file in `/dev/shm`, and a memory names all that it saw | It fails unsafely: systemd deletes a user's files there at logout, and the old memory would count again. |
| One empty file for each server that any user may touch, whose inode and time of change the memory names | Chosen. Nobody can set that time back, a touch needs no room, and deleting or replacing the file only voids the memory. |
| The same kind of mark in the log's folder | Chosen too. It shows a run on another machine or in another container, and any copy that is made of files. |
| The virtual machine's generation id | Not built. Linux takes it for its random numbers, and gives programs nothing to read after the event. |
| Void the memory if the wall clock has moved against the boot clock by a second | Chosen. A machine that is put back has lost time, and its clock is usually set as it resumes. |
| Compare the servers' clocks before a seed | Not built. It would also catch a clock that has not been set, but any wrong clock would then keep a crashed majority down. |
| Mark the disk with the release | Not needed. 0.7.0 overwrites the memory with its own layout, and 0.6.0 does not run on these disks. |

A memory that fails these checks is **doubted**, and not dropped. It can only have too little, so it still shows a disk that holds less to be old. One that was made for another folder says nothing at all, since copies of a feed may share a machine.

A run that finds the machine's mark open to all and still cannot touch it, as on a read-only `/dev/shm`, refuses to start. A mark with any other mode is never relied on, so no other user can keep a server from starting with one.

## Cost

These now count as a reboot: a run as another user, a data folder that is copied, moved to another path or given another owner, a clock that is stepped by a second, and the upgrade from 0.7.0.
Any local user can void a memory, as any could before by making its folder first.

## What is left

A machine that is put back whole, and whose server runs on or starts before its clock is set, cannot be told from one that was paused. That holds for any replicated log.
A snapshot of the volume alone is missed only if the run in between could not see this `/dev/shm`, and the machine has not rebooted.

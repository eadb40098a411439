# The tail of a read, and the interfaces

## The problem

On `wide`, 500 new prices took 3.7 ms at the median and 8 to 9 at p99, against a target of 4. Whole records took 8.7 and 18 to 21, against 15.

We timed each stage of a read in a process of its own, beside one server on a quiet virtual machine of 4 cores, with no loss. A read came about
every 0.1 to 0.2 s. The machine's speed drifted by a fifth, so the two programs of each pair ran at the same time.

| Median and p99 of 150 reads, ms | Prices | Whole records |
|---|---|---|
| Draining the reports | 0.33, 1.3 | 0.38, 1.7 |
| Keys | 0.93, 2.2 | 0.96, 2.6 |
| Pages | 0.56, 1.4 | 3.1, 7.3 |
| The rings | 0.82, 1.6 | 2.3, 3.7 |
| Sorting, and making the answer | 0.25 | 0.55 |
| **All, before b252300** | 3.0, 5.2 | 7.5, 13.5 |
| The same with pages and rings in one go, and prefetching | 2.7, 6.1 | 6.4, 12.5 |
| With a shorter loop over ids too, in a later run by itself | 2.35, 4.1 | 5.8, 13.0 |

## The roofline

With warm caches one thread takes 1.1 ms for the keys and 0.3 for the prices. About 175,000 ids take 0.35 more, and the stages that one
thread must do take 0.55. So the floor on four cores is about 1 ms, and a read takes 2.3. It uses 5.2 ms of processor time, because each
helper starts with cold caches. Whole records have a floor of about 2.6 ms, and take 5.8.

## The tail

A read of one key showed it: 0.5 ms at the median and 9 at p99. The receiver takes in half a second of pages at once, which lasts 7 to 10 ms.
That is 1.6% of the time, so the read at p99 was always one that had waited for it. The receiver already put pages aside for a waiting caller, but
it still emptied the socket, and went back to the pages once 1.5 MB had queued.

Now the drain stops after its present system call, and goes on 15 ms later (d81bc1a). It gives way for at most a quarter of its usual pause, so
callers who never pause cannot overflow the socket.

| The feed of bonds, median and p99 of 200 reads, ms | One key | 500 new records | 500 again |
|---|---|---|---|
| Before | 0.56, 8.7 | 2.5, 12.0 | 0.88, 9.5 |
| After | 0.53, 1.1 | 2.5, 5.5 | 0.89, 1.6 |

| Option | Outcome |
|---|---|
| Answering in the middle of a drain, without draining the reports | Rejected. An answer could miss a report that had arrived. |
| Always draining in slices | Rejected on paper. It costs every terminal system calls, and the receiver learns its buffer's capacity from whole drains. |
| **Stopping only when a caller waits** | Kept. Without a caller nothing changes. |

## Wrong guesses

We expected waking the helpers to be the tail. These variants took turns in one process, 150 reads each, and none was kept.

| Median, ms | Prices | Whole records | Processor time for prices |
|---|---|---|---|
| As shipped | 2.35 | 5.8 | 5.2 |
| A plain condition variable | 2.32 | 5.7 | 5.1 |
| The caller spins for the last task | 2.25 | 5.7 | 5.2 |
| Both, and helpers spin between the two stages | 2.17 | 5.6 | 5.6 |
| Shares of 64 records | 2.33 | 6.0 | 5.3 |

Prefetching the page tables gained about a tenth on the keys. Most of a read is instructions, and not misses.

## The interfaces

`tools/time_interfaces.py` now plays a feed that nothing was tuned to, and checks every value. The widest gap was the command line, which took
29 ms to print its version, nearly all of it in the loader.

| Option | Start, on a busy machine | Outcome |
|---|---|---|
| 78 shared libraries | 29 ms | |
| **gRPC, protobuf and Abseil linked in** (be56c0a) | 15 ms | Kept. The program is still one file, but a fix to one of those needs a new build. |
| A small program that runs a second one for the servers' commands | About 9 ms, by estimate | Not built. Those who copy `kestrel` alone would lose it. |

A page of keys is now decoded whole from ten keys on, where it was four. At four, searching is 2.3 to 3.3 times quicker, and they are level near eleven.

## On the bench

One run of `wide` with six terminals, three servers and the link on the same 4 cores broke no promise. New prices took 3.5 ms at the median
and 11 at p99, and declared reads of whole records 9.5 and 37, so both targets were missed there. It cannot be compared with the runs on 8 cores.

## What is left

- A terminal on two lines, or on a unicast port, still makes a caller wait while it empties its sockets.
- A helper that loses its processor in the middle of a task holds up the read. That is the tail on a busy machine.
- The ids of a ring are decoded one by one, so a read slows as the ring grows in a burst.
- A large read passes over the rings once for each 512 whole records, so that it never holds the core for long.

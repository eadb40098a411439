# Keeping overlapping answers in order

A terminal is one client, so its answers must never go backwards, however many calls overlap. The core alone cannot
promise that. It hands out version 10 to one thread and 11 to another, and the first may still be converting its 50,000
records when the second returns.

## Declared reads

Checking the version again just before returning, and retrying, is the obvious fix. We did not build it: versions come every
25 ms, so any answer that takes longer than that to convert would lose to a stream of small reads for ever. Instead a
second lock, which the receiver never takes, is held from asking the core until the answer is stamped. Answers are built one at
a time, which costs little, since the core serves one at a time anyway.

That was not enough. The bench caught one answer in 4,578, on an overloaded machine, that left while a gap was open: the gap
had opened during the conversion, after the core had vouched for the values. We had thought of the order of answers, and not of
the order between answers and gaps. Every answer now passes one last check under the core's lock, which also brings its age up
to date, and is made again if a gap has opened since its values were taken.

## Function transactions

A caller's function cannot run under a lock, so here there is a check at the end, and the same starvation. The options:

| Option | Why not |
|---|---|
| Return the overtaken version | Breaks the promise. |
| At the end, see whether the values read have changed, and restamp if not | The function has already seen, and may have kept, the old stamp. Prices also do change. |
| Let the function read on past a version change, only to discover its keys | It would run on mixed values, and could loop or throw on a state that never existed. |
| Hold the lock while it runs | One stuck function would stop every reader. |

So the first run is optimistic. One that was overtaken runs again with a *reservation*: other threads' answers wait, within
their own deadlines, for twice its running time and at most a second. A test runs a 150 ms function against three busy
readers, and checks the order of all their stamps.

Each of a function's reads stays open in the core as a read of its own, and after a miss all are answered under one lock.
Merging them into one declared read would have needed the union of their fields, so that one whole record and 500 prices
would wait for 500 whole records.

The weakness is a function that makes thousands of single-key reads. Once replaying them takes longer than a version
lasts, each run gets only one read further.

## Snapshots

A snapshot may stay behind other answers, so at first its answers skipped the order altogether. But they must still raise it: a snapshot
returned version 105, and 0.4 s later a transaction that had begun earlier returned 97. Every checker made the same omission.

Raising the order without its lock would let a stream of snapshots starve a large read, and holding the lock throughout would make every
answer wait for each piece of a scan. So a pinned answer is made outside the lock and passes its last check inside it. It honours a
reservation only if it would raise the order. The reads inside a transaction that has fallen back on a pin raise nothing until it commits,
since two such transactions would otherwise overtake each other.

A call also used to give up the lock before it closed its read, which takes a while for a large one, and a transaction even queued for
the lock again. A later answer could return in between. The lock is now the last thing that a call gives up.

## Python

A miss unwinds the function with an exception that is neither a `std::exception` nor a Python `Exception`, and the
transaction remembers it even if the function swallows it. One fault showed only when we tried it: a program that ended while a
daemon thread waited for an answer crashed, because Python ends such a thread by unwinding it from inside pybind11's GIL guards.
Such a thread now sleeps until the process is gone.

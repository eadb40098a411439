# The daemon's HTTP

## The problem

0.1.0 ran on cpp-httplib, which gives each connection one of a fixed number of threads for as long as it is open. We had
96. A hundred clients that polled once a second starved four of themselves and `/metrics`. Nothing noticed that a client
had gone, so one that retried during an outage filled all 48 places for calls. Its query parser also kept only what
followed the last `=`, so `key=GC=F` returned the record `F`.

## Threads

Beast does the I/O of every connection on one thread. What runs a call?

| Option | Verdict |
|---|---|
| Poll each open call with a zero deadline, on a few threads | Not built. A pinned read and a valuation keep their progress only inside a blocking call, so the library would need a second, resumable form of each. |
| A fixed pool | Not built. In an outage every call waits, and the pool is the old limit again. |
| A thread for each request while it is handled | Chosen. An idle connection costs none, the library stays as it is, and its stop token does the cancelling. |

A hang-up is found by asking for `POLLRDHUP` ten times a second during a call. Waiting for the socket to be readable
would miss a client that sends its next request and then goes.

## Under load

1,000 connections each read one key a second, beside 200 watches of three prices at `interval_ms=250`. The feed was `market`
at scale 0.1 with a 64 MB cache. Each row is one run of 10 s, on 32 shared cores at a load average of 27 to 53.

| Daemon | Watches | Pollers served | Watches held | A poll's p50 | p99 | Resident |
|---|---|---|---|---|---|---|
| 0.1.0 | none | 96 | | 0.6 ms | 2.2 ms | 27 MB |
| 0.1.0 | 500 keys each | 0 | 48 | | | 40 MB |
| Beast | none | 1,000 | | 1.6 ms | 21 ms | 30 MB |
| Beast | 50 keys each | 1,000 | 200 | 3.4 ms | 111 ms | 85 MB |
| Beast | 500 keys each | 1,000 | 200 | 582 ms | 1,610 ms | 116 MB |
| Beast | 500 keys each, changes only | 1,000 | 200 | 269 ms | 892 ms | 112 MB |

Changes only took the streams from 12.4 MB/s, short of the 34 that was asked for, to 0.12 MB/s. It saves the terminal little, since
each answer is still made whole and then compared.

The first runs with 500 keys were far worse: a p50 of 1.2 to 4.8 s. We suspected the threads, and then the walk over open
reads in each status. A profile showed neither. Once watches alone passed the allowance for tracked records, every closed
read caused a search of all of them for idle ones. Waiting until a thirty-second are idle took the p50 from 1,946 to 469 ms
in two runs alike. Those runs also refused polls at a limit of 1,000 calls, which is now 1,500. The daemon still levels off
at about one core, with every answer made under one lock.

## URLs and forms

Boost.URL's parser refuses `key=^GSPC`, which curl and browsers send as it is and 0.1.0 took. We first escaped the target
with `encode`, keeping `%`, and hit an assertion: that function allows no `%` in its character set. `set_encoded_query`
escapes what is illegal and keeps what is escaped already. `+` stays a space, because stock clients write a space so.

Beast has no reader for forms. We read mimetic's, and left it: it recurses on nested parts without a limit, and grows a
header 128 bytes at a time. Poco's is used, behind a check for the closing boundary: a form that is cut short must not be
valued as a smaller portfolio.

That left three HTTP libraries, since cpp-httplib still served the status page and made the command line's calls. In 0.3.0 the
daemon's server serves the status page too, on a pool of four threads as before, the client is on Beast, and a reader of 70 lines
replaces Poco's. It takes a form only once it has seen the closing boundary, and a test cuts one short at every byte. The program
loads 78 shared libraries where it loaded 85, and starts in the same 26 ms of processor time. One thing differs: the status port
holds 256 connections for 2 s each and refuses more, where it queued any number behind its four threads.

## Reads beside heavy watches

Answers leave one at a time, under one lock, and every version wakes every watch. A read therefore queued behind all of them.
Sharing equal watches would not help traders, whose portfolios differ, and a limit on their rate would still wake them together.
Watches now queue for a lock of their own first, so only one competes with reads, in the libraries too.

| HTTP read beside 200 unthrottled watches of 500 keys, full-size `market` | Before, p50 and p99 | After |
|---|---|---|
| 1 key | 158 and 779 ms | 3.6 and 11 ms |
| 500 keys | 336 and 708 ms | 11 and 25 ms |

Each is one run of `tools/time_interfaces.py` on a shared machine, at a load average of 90 to 140 before and near 70 after. The
largest gap left is the 40 ms in which `kestrel` loads some 80 shared libraries, before it does anything.

## The seventh tab

A browser opens six connections to a site, and each tab kept one for its stream. Closing the streams of hidden tabs would
not help seven windows. Polling would parse the holdings four times a second, and six waiting polls would block the rest.
WebSockets are counted apart, but a page cannot slow one down, so a busy tab would show queued lines as live. The page
therefore acknowledges each line before the next is made.

## Finding the daemon

`read` and `value` could have tried port 7800. But any user may listen there while the daemon is down, and HTTP answers
carry no signature. They trust an address only from their own state folder, while its file is locked, or from `--daemon`.
On the same feed, reading 500 keys took 0.03 to 0.10 s through the daemon and 2.1 to 4.0 s without. One read took 2.4 s
through a daemon that was still working off the first overload above.

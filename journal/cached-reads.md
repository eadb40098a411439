# Reads and valuations from the cache

## The problem

With everything cached, a new valuation of 500 lines on `market` took 32 to 40 ms at the median, against a target of 10 at p99. One new price took six times as
long as from Redis. A command took 13 ms to start, and a watched read of 50,000 records took 45 ms in Python.

All figures here are of `market` at full size with no loss, on a busy Xeon virtual machine. They are single runs, not alternated, and they vary by a third from minute to minute.
**Live** figures come from three cores that also ran the server and the publisher. **Replayed** figures come from the terminal's core on one thread, after 50 s of recorded air,
and the answers' checksums were equal before and after. The feed was created before [valued groups](valued-groups.md), so names lay among the other descriptive fields.

**The processor's caches are cold at every real read.** A replayed read of one key takes 20 to 30 µs in a loop, and 180 µs after a pause of 10 ms. So time follows the memory that is touched more than the instructions.

## The limit

A key costs about three first rows and half a segment of its page of keys, and its prices half a segment of theirs. For 500 keys, the entropy decoder alone takes 1.3 ms of a warm core, and about 2 ms of a cold one.
That is the limit while pages stay compressed. Redis takes 2.3 ms here, so half of its time needs several idle cores and under half a millisecond of anything else.
A plain index would take 30 MB of the 64. For one key the limit is two hand-offs between processes, which are nearly all of Redis's 150 µs, and 65 µs of cold decoding.

## A valuation

All of it is computing: it waits for neither the air nor the disk. These are milliseconds of the caller's thread under the profiler, live.

| | Before | After | What changed |
|---|---|---|---|
| Parsing the file, and loading layouts | 1.5 | 0.5 | A separator that the file lacks is not tried. |
| Reading it to learn its keys | 9.4 | 2.8 | It is not checked until there are quotes. Cells and amounts allocate less. |
| Getting the records | 12.4 | 2.9, and 9 on other threads | One read takes the place of two watches. |
| Reading it again, with the checks | 4.9 | 0.5 | The first reading is checked, and not made again. |
| The proposer's doubts | 4.7 | 1.2 | A word is sought only in a text that has its letters. |
| Quotes, arithmetic and JSON | 2.1 | 1.4 | Amounts that fit a word skip the general arithmetic. |
| **The whole call: a tenth, half, 90%, 99%** | 28, 36, 46, 51 | **11, 15, 24, 36** | |

The later run had 14 portfolios of 50 with a key that had been delisted, and the earlier none. **Those are the slowest.** They look for near matches, read the records and the file once more,
and build a review of 500 rows. Their second read counts as a repeat, so it tracks its records, as does the second read of a valuation that needs rates.

A first valuation opens watches only if its read cannot answer at once, or must search for identifiers. A second one always does.

What stands in the way of 10 ms is a flat profile. About 6 ms go to the file's strings and sets, where no function has over 3%. Rows that were views of the file's text would remove most of that.

## Finding a key's changes

The ring of prices holds 270 reports of 500 ids, and searching it was four fifths of a replayed read of one key.

| Option | Outcome |
|---|---|
| An index kept by every terminal | Not built. It would cost idle terminals time, and take memory from pages. |
| A bit for each slot that has changed | Not built. It takes 320 KB, and any read of many keys would still search every report. |
| A bit for each page in each report | Not built. It is larger than an exact index, and no help to many keys. |
| Decoding ids with vector instructions | Not built. It would save under a tenth of a read of 500, and a third of a read of one. |
| **An exact index of each run of 16 reports, made at its fourth search** | Replayed, one key fell from 167 µs to 32 in a loop, and from 320 to 179 after a pause. 500 keys gained nothing that could be measured, so only reads of up to 128 use it or make it. |

The index has two bytes for each change, and only says which reports to pass over. It may take a 128th of the cache, and nothing while a market that should fit is losing pages.
A terminal that reads less than four times in a turn of the prices never makes one. The other section has none, since its search is a seventh of a read and its index would take 1 MB.

## The other steps

| Step | By itself |
|---|---|
| The keys of one page share the steps of their search, and keys are sorted by sixteen bytes. | Replayed, 50,000 prices fell from 254 ms to 205. 500 gain nothing, since they seldom share a page. |
| While reads keep coming less than 100 ms apart, the receiver takes in each report as it arrives. | Taking in reports fell from about 285 µs of a live read of one key to 55, under the profiler. Such a terminal checks 40 signatures a second, as one with a waiting watch does. |
| A command declares only its own options. | Its start fell from 13.0 ms to 7.6. Half of the rest is the dynamic loader, mostly for OpenSSL and libarchive, which stay shared so that they get their security updates. |
| A watch's Python answer makes a record when it is asked for. | Reading 50,000 and using five takes 0.5 ms, and 1.0 at 90%. Using over an eighth, or iterating, makes them all as before. |

We first guessed that the ring was what made 500 keys slow. It was a seventh. Finding the keys in their pages is half, and their prices a quarter.

## Beside Redis

These are medians of live reads through a terminal in another process, taking turns with Redis.

| Keys | Redis | Kestrel | Times Redis | Target |
|---|---|---|---|---|
| 1 | 0.14 to 0.16 ms | 0.40 to 0.41 ms | 2.6 to 2.9 | 1 |
| 500 | 2.3 ms | 3.2 ms | 1.4 | 0.5 |
| 50,000 | 183 ms | 193 ms | 1.05 | 0.5 |

All three miss. Of one key's 260 µs in the terminal, 65 decode pages, 50 go to the ring, 55 look for reports, and the rest is spread over the layers between.
The larger reads are three fifths entropy decoding, which had under two free cores here and can use six. A third of the symbols' time is spent with few lanes at work, while one key is spelled out.
Whole records were not made quicker, but for finding their keys.

A later run of `interface_runs.py`, with valued groups, was worse. A linter shared its three cores during the first column and part of the second. These are medians and the worst of 40, or of five, in ms.

| Through the daemon | 1 | 500 | 50,000 |
|---|---|---|---|
| Redis | 0.12, 1.2 | 3.1, 8.3 | 154, 217 |
| Prices in C++ | 0.53, 23 | 7.0, 11 | 189, 214 |
| Whole records in C++ | 3.6, 9.1 | 25, 50 | 898, 942 |
| A new valuation in C++ | 2.0, 9.0 | 20, 40 | 2,450, 4,170 |
| The whole of `kestrel value` | 37, 60 | 31, 37 | |
| The whole of `kestrel read` | 29, 41 | 19, 26 | |
| A watch in Python, using five records | 0.19, 1.3 | 0.22, 0.28 | 1.4, 4.1 |

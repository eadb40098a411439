# Loads that take several batches

**The problem.** `load` cut a file into batches of 25 ms of air, and each was a committed version. So P2 held, and a trader still
saw two days in one answer marked live. The docs said so, which helped nobody. Rolling one NSE day into the next at 4 Mbit/s, a watch
of 500 contracts gave 108 such answers.

## What to do about it

| Option | |
|---|---|
| Stage the file, and switch in one version | A terminal would have to hold both days, and 64 MB barely holds one. |
| Stop answering during a load | A roll of 2 million records takes about two minutes, and an abandoned one would stop the feed's readers for good. |
| A flag in the beacon | It is not part of any version, so it races the data, and a snapshot cannot have it. |
| **One batch if it fits, and otherwise a mark in each version** | Chosen. |

The loader does not predict whether a file fits. Its estimate is at least 16 bytes a record, which is meant for pacing and errs
high. It sends the one batch, and goes in parts when the server says to split it, or after three passing failures. Any other
refusal, such as one key outside the publisher's rights, then leaves the feed untouched.

That NSE roll (40,440 records of 34 fields), beside a publisher of single ticks, on a busy machine:

| Link | Sent as | Mixed answers | Of those, unmarked | Time | The ticks' slowest acknowledgement |
|---|---|---|---|---|---|
| 4 Mbit/s | Parts | 108 | 0 | 16.8 s | 0.11 s |
| 4 Mbit/s | One batch | 0 | 0 | 3.6 s | 1.7 s |
| 40 Mbit/s, two runs | Parts | 43, 35 | 0 | 13.2, 13.0 s | 0.04, 0.10 s |
| 40 Mbit/s, two runs | One batch | 0 | 0 | 3.2, 3.1 s | 0.67, 0.65 s |

The runs in parts include three refused tries at one batch: admission then starved a large batch beside ticks. One batch
costs the other publishers a pause, so an explicit `--air-percent` still paces a load.

## What the mark says

| Option | |
|---|---|
| One bit | Every answer in the feed would warn, for as long as one small source's load stayed abandoned. |
| The keys | Unbounded. |
| The range that has been written so far | The tightest that catches every mixed answer. But the half that an abandoned load never reached would pass as today's. |
| **The range and the fields that the load declares** | Chosen. Keys are cut to 8 bytes and fields folded into 64 bits, so it takes 28 bytes at most, and none between loads. |

Every version repeats it, so a terminal that tunes in midway, a repaired gap and a snapshot need nothing of their own. The
price is false warnings: a key of another source that sorts inside the range warns too.

## When an abandoned load is finished

Only a load that leaves nothing of it may end it: one of the same keys and columns, or a roll of the same series. A correction of five
rows must not. The new load inherits the old one's range, since it sends only the rest. It also states how many batches the old one
had committed when the comparison began. Otherwise a loader that was still alive could write yesterday's value behind the comparison,
and the feed would end mixed with no warning.

## The key ledger

It was a file in one bundle, so a replaced server kept 89 expired contracts in our trial. It is now committed. The loader sends keys and not
hashes, so the server can hold them to the publisher's prefixes. Applying an entry forgets the keys that it delists, whoever
deleted them, so that needs no bytes in the log and the ledger does not grow with every expiry.

We first put it in the server's state, which the engine's thread encodes at each checkpoint. With 2 million keys that took 58 to 66 ms
on a busy machine, more than two versions. It now lies beside the store in 4,096 shared buckets, and the checkpoint's thread writes its 24 MB.
Entering 2,048 keys takes under 2 ms.

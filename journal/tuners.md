# A terminal's channels

This is the terminal's part of [the channels' design](channels.md) as it was built. It supersedes that entry where they differ.

## What was built

`FollowedFeed` holds the clock, the lineage, the schema and the gaps. `HeardChannels` has one `HeardChannel` for each
channel, with its `Tuner` and its `OpenReads`, and keeps the pins and the memory limit. `SpanningRead` cuts a query into one
ordinary read for each channel, and `AnswerGate` lets an answer go only if all that it touches is at the terminal's version
with no gap. That check is the whole of P2. `CommonVersion` only makes it pass often, so a fault there costs time alone.

| Choice | Why |
|---|---|
| The ceiling rises one version at a time, when the core is flushed. | A tuner need only say whether its next report is whole, and a pin by time meets every channel at its version. A lone channel has no ceiling, and runs as before. |
| A hole past the ceiling is a gap only once the others reach it. | Until then the answers are exactly those of a terminal that lost nothing, and repair has the skew's time for free. |
| Pages past the ceiling wait in a queue. | The design had the common version hold old pages as a pin does. But a hold refuses the new page, and with any steady skew every page of a quick channel is past the ceiling, so none would ever be replaced. |
| A prefix opens each run only once the earlier ones fall short of its limit. | It then collects at most twice its limit, and a dark channel past its end does not stop it. |
| Every channel has the same heading for a version. | With filtered lists of silent publishers, a pin would need each channel's own heading, which one that skipped that version never has. |
| A contradiction in one channel drops all. | It means that signed data has two histories. |
| Memory goes to what is arriving and watched, then to reports and old values, then to prices, then to other pages. | A tier of pages that does not fit leaves each channel short by what airs in the same time. |

Two faults were found by reading, before they ran. A takeover that begins a new stream dropped the whole reports that were
waiting for a late channel, which would have voided a quick channel's cache. And a signing key that one channel had seen
replaced stayed good on the others.

## A wrong guess: that admission keeps a channel within 1 s

The design left a channel behind at 1.5 s, and took it back within 600 ms. A steady skew between the two would then have
been stale for ever after its first gap, so a channel now comes back at four fifths of the limit.

The simulation found worse, in one of about 270 seeds with channels. On a full link a busy channel's reports queued for about
2 s for as long as the load lasted, and no read of it was ever answered. One large batch does the same for a moment, whatever
admission does. Beacons pass the queue, so their transit tells a late carrier from a busy one. A late carrier is still left
at 1.5 s, and a busy channel is waited for up to 5 s. The price is that a terminal's other channels are then as old as its busy
one, as they would be in a feed of one channel.

Another seed showed busy channels falling silent by turns. Each sized its blocks for 300 ms of the whole link, got a part of
it, and so had no news for over 600 ms. A block is now sized by the part that its channel is sure of. That seed
then passed, but its overloaded link of 1.3 Mbit/s still had such silences, so there is a further cause.

## What it costs one channel

These are three alternated runs of `kestrel-lab grid market/steady/clear --scale 0.05 --reads 600 --terminals 4 --snapshots 10
--seconds 40 --jobs 1`, on shared cores. The later build also had the flat table of answers, so this shows only that nothing
was lost beyond the noise.

| | Before | After |
|---|---|---|
| Receiving, % of a core | 3.9, 3.4, 4.0 | 3.7, 4.3, 3.5 |
| New records, p99 in ms | 43, 35, 43 | 34, 48, 39 |
| Power-on, prices and records, in s | 8.7 and 36.9 | 8.7 and 36.9 |

The shares of memory have not been measured at the consolidated feed's size. At smaller ones, [a burst evicts prices](three-regressions.md#prices-in-the-burst).

## An independent try

A model tester spent 30 minutes on channels, reversible reports, cuts, format 4, lanes and the live code together, on real
processes on an overloaded machine. Two publishers kept a model of every version, with extreme numbers, texts of equal and
changing length, cleared fields, listings, removals, and large and failing batches. Four daemons with caches from 300 KB to
64 MB were read by reads, watches, scans and paused snapshots, and in four runs by handles. Two of them had loss, fades, skew,
duplicates and reordering on single channels.

The 23 runs had 5.0 million writes, 110 kills or pauses of the broadcaster, 232 restarts or pauses of terminals, 33 splits and
three upgrades from 845ba54b. All 57,428 answers, with 6.8 million records, matched the model, and 1,602 of them had been taken
back to a snapshot's version. With one version in 50 left out of the model, the checker failed as it should. Restores and
restarts during a split, a lone server's old disk behind a dark channel, 16 channels and `SCAN` through splits held too.

Nothing was changed. These remain:

- A terminal finds its channels by their places in `feed_channels`. After a rebuild that reorders them, or a restore from before
  a split and then another split, it hears a channel of another name and gives no warning. Its own keys are rightly `not_heard`.
- A split of 1,100 records on a full link of 600 kbit/s took 59 s. With fades at the monitor and a lone server that kept
  being restarted, it had not ended after 135 s, when the run did.
- The planner was never seen to choose the live code, so five runs used a build that forces it. In one, with prices in the code and
  caches of 400 KB, three reads of 40 records had not ended after a minute of clear sky. A later build, unforced, took 2.3 s.

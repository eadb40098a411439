# Channels: the design

This is a design, and none of it is built yet. Figures are arithmetic unless they say otherwise.
[Format 4](air-format-4.md) has the bytes.

## The problem

A feed is all or nothing. With 20 million records a terminal of 64 MB must hear 400 Mbit/s, and waits 14 s for prices.
Exchanges split their feeds, but promise no one moment across the parts. We want the split and the promise.

## The choice: a channel is a small feed that shares its versions

Each channel has its own `Store`, `Broadcaster`, monitor's tally, `Tuner` and `LocalCache`, and so its own page numbers,
record ids, models, streams and repair. They share the log, the versions and their stamps, the schema, the lineage and
the signing key.

| Option | Verdict |
|---|---|
| One store, with forced page bounds at each prefix | Ids of one channel would be scattered among the others', so a terminal's page table and id gaps would pay for channels that it does not hear. Merges need a rule at every bound. |
| More sections | `Section` is in 54 files, and sections depend on each other. |
| A root channel that signs every channel's digest | A dish with one tuner could not prove its version. |
| **One store for each channel** | Chosen. Each store owns the whole key space, and is given only the keys that route to it. No page can straddle two, and no code below the router changes. |

**Routing** is by the longest prefix. Channel 0 takes the rest. The table is part of the schema, which airs on every
channel, and each route has the versions for which it holds. A page of keys proves a key absent only in the channel to which the
key routes at the answer's version. A key that routes elsewhere is `not_heard` or `not_entitled`. A range is cut by the
table into runs, each of one channel, so a scan needs no merge, and can list the runs that it leaves out.

## The servers

| Today | With channels |
|---|---|
| `Commit::changes` | The entry holds one heading and a list of (channel, changes). Each `Broadcaster` is given a `Commit` with its own changes, and only the silent publishers and loads that can touch it. |
| One bookmark, one watermark | One of each for every channel. A batch notes the channels of the keys that it names, changed or not, as 16 bits that its receipt keeps. It is acknowledged once each of those has been heard through its version. Reports are given up by channel, and one that was holds back no checkpoint. |
| `report_room()` | One for each channel. A batch needs room in all that it touches, and one that waits holds up only its own connection. |
| One pacer | One for the link, and one for each channel that has a cap. Reports go first, in deficit round robin among the channels, so that a burst in one takes only what the others leave. Then comes repair. The disks share the rest so that all channels have the same cycle, as far as the caps allow. |
| One verdict on the link | A channel that goes unheard refuses only the batches that touch it. It causes a handover by the rule for [failing destinations](failing-destinations.md): only to a server that would be heard on more. |

A batch is planned in each channel that it touches, and undone in all if it fails in one. Lanes are runs of one channel's
pages, and use the same undo, so a channel is simply the coarsest lane.

**Splitting a live channel** needs no special entry, and no report larger than usual:

1. The schema gains the channel as *filling*. Its keys still route to the old one.
2. The broadcaster copies them in key order as ordinary listings, at the pace of background sorting or what the air has
   spare. Every listing, edit and removal at or below the cursor goes to both, and after the copy every one does.
   Events go only where the key routes. The cursor is in the log.
3. When the copy is whole and has aired for a cycle, a further version of the schema switches the route.
4. The old copies, which no read can reach any more, are removed in the background.

A terminal that hears both is warm in the new channel before the switch. A pin from before it keeps the old route, and
aborts if the old copy's values are gone. A channel for keys that do not exist yet passes through the steps at once.

## The terminal

The clock, the followed lineage, the floor, the schema and the memory limit move out of `Tuner`, into one object above
the tuners. `LocalCache` stays as it is.

**The common version.** Each tuner says up to which version it has whole reports. The terminal's version V is the least
of those over the channels whose keys and prices have no gap, and it never goes down. Each tuner applies reports up to V,
and holds the later ones in its ring, where they already are. V also holds old pages, as a pin does: today a newer page
replaces the usable one, and at 100 ms of skew nearly every read would meet such a page. The two take about 5 MB at 100 ms
and 400 Mbit/s.

| Case | What happens |
|---|---|
| A channel's keys and prices have a gap. | It is left out of the least at once, and reads that touch it are stale. |
| Only its other groups have one. | V goes on, and only reads of those groups are stale. Gaps are counted for each channel and section, and an answer carries the set that it touched to the final check. |
| Its gap closes. | It counts again. If it is below V, the others stay at V until it arrives there. It must first be within 600 ms of V, so that a channel which is catching up stops nobody. |
| A channel is late without a gap, as in a burst. | All move at its pace, and admission keeps each channel's queue under 1 s. A carrier can be later than that, so a channel is left behind, as for a gap, once it trails the quickest by 1.5 s or memory runs short. |
| The broadcaster dies between two channels' reports of one version. | V stays at the version before. The successor replays each channel from that channel's own watermark. |
| A new lineage | The reach is the highest over all channels. So either every cache is inherited, or none. |

A read takes V once, and asks each channel that it touches for its records at V. It answers only if every section that
it touches is at V with no gap, which is the whole proof of P2. Its age limit follows the longest cycle among those channels,
and for a pin among all that are heard, or a small channel would end every snapshot that needs a large one.
An alternative was to apply reports eagerly and take quick channels back to V for each read. That costs every read a
rewind, and watches a second copy, to save nothing.

**Memory.** A read's wait is that of its worst channel. So the one limit is shared such that the missing pages of every
channel take equally long to air, after the keys and prices of all.

**Addresses.** `create` writes out a group for each channel, stepping the address's third byte, with the same two ports. On unicast,
all channels come to one port. The channel's number is in each packet's clear header, so a terminal or a relay drops the
others unread. Each channel has its own two sockets, so that a burst in one cannot fill the others' buffers.

## The order of work

Each step lands with every test passing, and the first four leave the air and the log as they are.

1. Rename `wire::Channel` and the bulk lanes to *streams*.
2. Lift the clock, lineage, floor, schema and memory limit above `Tuner`, and give it a ceiling.
3. Put a list of one store behind a router in `CommittedState`, and a list of one `Broadcaster` behind a shared pacer.
4. Make the watermark, the bookmark and the room lists of one.
5. Add the schema's table, the entry's list and the checkpoint's. A feed of 0.4.0 opens as channel 0.
6. Reads across channels, the simulation's checks and the planted bugs. Then splitting.

After step 4, work on the air, the engine and the terminal's cache meets only inside one channel's parts.

## Open risks

- A terminal of 64 MB on the busy class gets about 3 MB/s of reports on prices, and 9 MB/s in the burst. Cuts keep the ring at
  half a turn of the quick disk, which is 15 MB at a turn of 10 s and does not fit in the burst. It must then fold reports
  into fixed-width prices as they come. Nobody has measured that.
- Sixteen equal channels make reports a third larger than one does (14.1 bytes an update against 10.6, measured on
  `market` at 20,000 updates a second, but 1.4% at a million), because each carries its own code tables. Format 4 shares tables between versions for this reason.

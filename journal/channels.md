# Channels: the servers

[The terminal's side](tuners.md) has its own entry. Figures are single runs, on a shared machine unless they are in simulated time.

## The problem

A feed was all or nothing. With 20 million records a terminal of 64 MB had to hear 400 Mbit/s, and waited 14 s for prices.
Exchanges split their feeds, but promise no one moment across the parts. We want the split and the promise.

## The choice: a channel is a small feed that shares its versions

Each channel has its own `Store`, `Broadcaster`, `Monitor` and `LinkHealth`, and so its own page numbers, record ids, models and
repair. They share the log, the versions with their headings, the schema, the lineage and the signing key.

| Option | Verdict |
|---|---|
| One store, with forced page bounds at each prefix | Ids of one channel would be scattered among the others', so a terminal would pay for channels that it does not hear. Merges need a rule at every bound. |
| More sections | `Section` was in 54 files, and sections depend on each other. |
| A root channel that signs every channel's digest | A dish with one tuner could not prove its version. |
| **One store for each channel** | Chosen, and the only one built. Each owns the whole key space, and is given the keys that route to it. No page can straddle two. |

Routes are dated by the schema's version, which every heading already bears. Channel 0's part of an entry or a checkpoint lies
where a feed of one channel has it, so such a feed keeps its bytes and older data needs no migration. A lone channel also keeps its
own pacer. Addresses follow from one rule and one step, and not from a list, so that a channel can be added with no change to any file.

## Acknowledgements

Each outcome in the log has the channels of the keys that its batch names. The first design kept those in the receipt, which
would have changed the retry table. But a repeat's digest shows that it names the same keys, and one without a digest waits for
all channels. A load's batches wait for all too, since they change the shared heading. A batch with no key waits for any one.

No probe can say whether another server would be heard on one channel. A handover at every verdict would come each 8 s for as
long as a carrier is down. So each server has one turn, and then the next is tried once a minute.

## Sharing the link

Giving each `Broadcaster` a rate of its own was the simplest design, and was not built. A small channel would act as a slow link, hold its
reports for 300 ms, and so slow every terminal that hears it. Instead each believes that it has the whole link for reports, and the
`Multiplex` deals out packets by fair queueing. Four times a second it tells each what to plan with: repair by its share of the changes,
pages by its share of the market, and signatures equally. Its cache is its part of the smallest kind of terminal that hears it.

The first two rows are from `shared_link_test.cpp`, in simulated time.

| What went wrong | Change | Gain by itself |
|---|---|---|
| A channel admitted anything while under 1 s of raw bytes were queued. | Past 250 ms it admits only what fits in 1 s, with an allowance for parity and repair. | The longest queue in a flood fell from 2.2 s to under 1.5 s, and under a cap from 3.4 s to under 2 s. |
| On a full link of 1.3 Mbit/s, three floods kept each other's blocks so long that terminals heard no news. | A channel with no block for 200 ms goes first. | The longest silence fell from 458 to 355 ms. Counting stale moments in random simulations showed no gain (83 and 87), because their faults drown it. |
| Sixteen channels trained their models at once, on the threads that code pages. | Training has its own threads. | On `consolidated` at a tenth, no cycle had ended after 144 s. It then took 50 s. Moving only the lasting models still left 20 s without pages. |

Beside a flood of twice the link, a channel with a tenth of it was refused nothing, and its reports left within 78 ms.
A channel of one record takes 4.3% of 16 Mbit/s, among three.

## `consolidated` at a tenth

Three servers, five terminals and the bench shared four cores for 110 s of reads, with 100 ms of skew: 2 million records in 16 channels on 40 Mbit/s.
No promise was broken and nothing was refused, but it was slow.

| Figure | Measured |
|---|---|
| Acknowledgements: median, p99 | 0.31 s, 2.1 s. The publisher fell 5.6 s behind. |
| The worst group's new prices | 5.8 s at the median of three reads, and 6.7 s at worst |
| Its new whole records | 58 s at the median, and one read never ended. Its cache is 6.4 MB, beside 1.4 MB/s of reports on all channels. |
| The air | Reports 27%, parity 18%, repair 11%, pages 35% |

At a twenty-fifth of the size, a run with twelve faults (killed, paused and cut-off broadcasters, and silent channels) broke no promise in 65 answers.

Small channels are dear. A block of reports costs a few packets of spares and sums whatever its size, so by arithmetic sixteen blocks for each version would take half
of this link. Each channel gathers versions instead, for up to 300 ms. Before format 4, `plan` gave this market a cycle of 42 s in 16 channels and 32 s in one.
At full size each channel has ten times the air for the same fixed cost. That has not been measured: at 400 Mbit/s four cores were the limit.

## Splitting a live feed

1. A schema adds the channel with routes that are *filling*.
2. The planner runs each write in both stores, unless the old one has the key and the new one does not yet. The same command on the same record gives the same
   result, so a copy never differs. The broadcaster copies what is lacking, within a fifth of the link and only while publishers have room.
3. When a pass has found nothing lacking, and every page has then aired while the channel was heard, the next schema dates the routes.
4. The old copies are removed at a quarter of that pace, since each airs as an old value.

The first design logged a cursor. It needs none: the cursor passes a key only when the committed store shows it done, so a successor starts from the
first key and skips 32 pages a version. Deriving the copies' changes from the old channel's report was the other option. It would have escaped admission.

## Left open

- A split cannot be cancelled, and prefixes can move only to a new channel.
- A publisher's batches keep their order, so one that writes to a full channel and a free one waits for both.
- A channel's pages get air by their size, whoever hears them. Small terminals would gain if their channels turned faster.

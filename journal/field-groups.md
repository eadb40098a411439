# Grouping the fields that a schema leaves out

## The problem

A group is what airs, is cached and is revalidated together. More groups let a terminal keep prices without the rest, and keep
descriptive data through an outage. But a page sees only its own group, so a split loses what the columns have in common,
and each group costs a terminal its index of pages.

## What was measured

Bytes a record on `market` at scale 0.05, with its own first group, by naming the groups in `schema.json` and running
`kestrel-lab codecs`:

| The other 19 fields | Groups in all | Bytes |
|---|---|---|
| In one group | 3 | 24.82 |
| **Ticking and descriptive, judged from the records** | 4 | 25.10 |
| Numbers and text, by type alone | 4 | 25.54 |
| In eight small groups, with each timestamp alone | 10 | 29.58 |

Small groups are costly: the second timestamp takes 5.2 bytes alone, and 2.3 beside the first. Splitting by type parts the strike
and the expiry from the name that spells them.

One group is 1% smaller than two. We chose two, on reasoning and not on a measured wait: the descriptive fifth of the market then
hardly changes, so it needs next to no log in the cache, is not coded again by the broadcaster or the terminal, and need not be
reloaded after an outage.

## Telling what ticks from one snapshot

Groups are fixed when a feed is created, before any update has been seen. Two signs in the initial records stand in: neighbours
in key order share the number, or a text of the same record spells it. Zeros are ignored, because most NSE options have
no trades, and their volumes would look constant. Spelling is compared with an unrelated record, because short numbers
turn up in long texts by chance.

The first rule took NSE's price of the underlying for descriptive, because a whole chain shares it. So a shared decimal must now
have few values, as a tick size does, and a shared time must be in whole seconds.

It can still err. A lot size that is random from row to row passes as ticking. A mistake costs bytes or reloads and never an answer,
and naming the groups overrides it.

When the market would crowd the cache, numbers that follow a price join the first group: see [report-ring.md](report-ring.md#leaning-on-another-group).

# A load undoes no live price

## The problem

Adding one row to the Upstox master and loading it again put RELIANCE back from its streamed 3,100.00 to the file's 3,029.10.
The load's status was 0 and the total was complete. The drafted source fills every column, so the manual led straight there.

## The options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| `draft` marks the prices as `only_when_listing` | It guesses from names, misses bids and volumes, freezes the prices of a feed that has only files, and does nothing for declared sources. |
| Leave every field that another publisher may write | Most streams have all rights, so a file could never change a name or a lot size. |
| Remember the last writer of each value | It is exact, but costs a lookup for each update on the sequencer's one thread, and memory for each key. |
| Refuse every load that would change a streamed value | It is safe, but the noon listing is an ordinary job. |
| **Log the fields that each publisher writes outside loads** | Chosen. A command already carries a mask of its fields, so a known one costs one test, and the log grows only at a field's first write. |

That alone failed a model tester within minutes: one `HSET` by hand froze that price for every other key, and the next day's roll left a
complete total at yesterday's. So the log also keeps the keys with their written fields, up to 131,072 of them. That costs a lookup for each write, but only
on a feed so small, or in a large one's first seconds. The same tester found a price's time and a halt that were still undone.

Beyond that bound, a load that would change a streamed field is refused until its column declares the live keys. A stream that dies still holds its fields, and its silence makes totals partial.

## Where the facts do not decide

An occasional publisher may have mended one price by hand, or may be a slow stream. Keeping its values would freeze every price
in silence, and replacing them may undo a live one. So a load that would change a declared price is refused, until the column says which.
The same holds beside a source that only updates, and for a key that a stream of 0.6.0 has not written since the upgrade, as that release logged none of this.

A first design counted the write that lists a key. A program that lists options by day would then have held names and lot sizes too.

Marked keys now stay for good, so a ticker can return for another company. Such a key takes all the file's values, unless the ledger
dates its mark or its last write to the same day.

## Past the bound

At first every key within a stream's prefixes counted as streamed, so keys that it never wrote kept old prices in complete totals. Only the last option was built.

| Option | Why not |
|---|---|
| Remember every key | It puts a lookup in a large table on the path of each tick, at up to three million a second. |
| Remember what loads wrote, and call a value live if it differs | It costs a tick nothing, but a stream that has come back to the file's price looks like none. |
| Believe the publisher's prefixes | They are rights, and no promise to write each key. |
| **Refuse, and let the column declare `live_prefixes`** | Chosen. It costs one line in the source, once. |

## Deciding at the commit

The loader decided when it compared, so a value whose first tick came during the load was replaced.

| Option | Why not |
|---|---|
| Refuse the batch, and compare again | At the open, first ticks come all the time, so the load might never end. |
| Send each compared value, and write only if it still stands | It doubles a load, and misses a first tick that repeats the old price. |
| **Name the fields with `KEEP`, and let the sequencer apply the same rule** | Chosen. It reads only the records that have become live, and a tick pays nothing. |

A price or a status that an occasional publisher first writes meanwhile stays too, as if it had come just after the load. The sequencer counts the earlier batches of the same version. Past the bound it cannot know either, so it refuses the batch as outdated, and the loader then asks.

## Heirs

A model tester handed a stream's keys to an heir, and loaded the morning's file before the heir had written. Every price went back, since the old publisher no longer had the keys and the heir had no fields.
So an heir now counts the fields of all its forebears as its own. That is worked out from the table of publishers, and is not stored.
Protecting a value while any stream has the right to it was rejected: most streams have all rights, so a file could never take over from a stream that has been removed.

## What remains

- A column that declares more keys live than its streams write keeps their old prices. The plan counts the values that stay.
- In a feed without publishers, one `HSET` by hand counts as a stream for that key.
- Before an upgraded stream's first write, only prices and the fields that its rights name are protected.
- A rebuild from a file starts the record afresh.

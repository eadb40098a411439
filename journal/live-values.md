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

Beyond that bound, the publisher's prefixes say for which keys a field is held. A stream that dies still holds its fields, and its silence makes totals partial.

## Where the facts do not decide

An occasional publisher may have mended one price by hand, or may be a slow stream. Keeping its values would freeze every price
in silence, and replacing them may undo a live one. So a load that would change a declared price is refused, until the column says which.
The same holds beside a source that only updates, and for a key that a stream of 0.6.0 has not written since the upgrade, as that release logged none of this.

A first design counted the write that lists a key. A program that lists options by day would then have held names and lot sizes too.

Marked keys now stay for good, so a ticker can return for another company. Such a key takes all the file's values, unless the ledger
dates its mark or its last write to the same day.

## What remains

- Past the bound, a stream holds a field for all keys within its prefixes, also those that it never writes. The plan counts the values that stay.
- In a feed without publishers, one `HSET` by hand counts as a stream for that key.
- Before an upgraded stream's first write, only prices and the fields that its rights name are protected.
- The loader decides when it compares, so a value whose first tick comes during the load is replaced. The cure is for the sequencer to decide at the commit.
- A rebuild starts the record afresh.

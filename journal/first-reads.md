# Handles for keys, and a desk's own market

## Where a first read's time goes

On one core, with cold processor caches, 500 new prices of `market` take 2.6 to 3.4 ms, and whole records 10 to 12. Nearly half of either is the pages' entropy decoder.

**Decoding only the fields that were asked for gains nothing more.** A read already skips the groups that it does not need. Within a group the cells of a row lie
in one stream, row after row, so every cell of the earlier rows must be decoded to reach the next.

## Handles

A handle carries a key's slot, the version at which it was there, and a hash of both with the key and the cache that made it. A key stays in its slot
until that is emptied. So the cache notes the last version that emptied a slot of each page, from the first handle on, and a handle that is no older holds.
Any other is looked up by name.

| Rejected | Why |
|---|---|
| Checking the slot against the page of keys | That decodes nearly as much as finding the key. |
| A list of the emptied slots | It is exact, but needs a bound, and 500 removals a second would pass any small one within seconds. |

In three alternated runs of the core on one thread, 500 new prices of `market` took 3.0 to 3.4 ms by name and **1.3 to 1.5 ms** by handle. At p99 they took 3.5 to 3.9 ms, and 1.6 to 1.8.

A handle that has stopped holding stays as slow as a name until it is resolved again. That follows a restart, a gap that was not repaired, or a removal from its page.

## A desk's own market

A full cache evicts the pages that air next, so a desk that reads a tenth of the market waited as long as one that read it all. Pages are now evicted in three
ranks: ordinary ones, those of ranges that are read repeatedly, and those under the `keep` prefixes. Prices still outrank all three.

The key order is divided into 128 stretches. One that two of the last 16 reads of more than prices have touched is favoured, unless over a sixth would be.
Favouring a share k lengthens a scattered read's wait by 1 / (1 - k), by arithmetic, so that is at most a fifth, and the second scattered read ends it.

Counting by page would be too sparse, and by page number would miss the pages that splits add. One missing page costs a read the whole wait.

| `market` in 30 MB, reading 500 whole records of one letter's 4% each second, one run | Median | Longest |
|---|---|---|
| 845ba54b | 4.0 s | 15.3 s |
| With `keep` | 7.8 ms | 10.1 ms |
| With no setting | 9.0 ms | 10.3 ms |

In the last row the range happened to be cached at the first two reads. Otherwise they wait as before. Scattered reads wait 15.3 s.

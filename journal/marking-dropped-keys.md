# Marking dropped keys

This supersedes [roll-ownership](roll-ownership.md), [roll-memory](roll-memory.md) and most of [roll-doubts](roll-doubts.md).

## The problem

The loader of 0.4.0 guessed a file's source, and whether the file was whole. On 1,480 real daily lists, each a well-formed download, 74,088 of its
78,889 deletes were of keys that came back, and other publishers' fields went with them. No check of a file could have helped: the files were whole.
One late tick also listed a deleted key again for good. A replay of those lists gave 14,526 deletes with 7 days of grace, and 5,723 with 30.

## The choices

These were reasoned, and only the chosen options were built, except where there are figures.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides that a source is a key's last? | The sequencer, as it plans `DROP`. It adds the mark to the same version. | The loader, as before: two rolls at once each left the key to the other. |
| Who dates the mark? | The feed's last committed time | The loader's clock, which could end every grace at once. |
| Where does the grace count from? | The day in the ledger, and only while the record shows a mark | The record's field, which any publisher can write. |
| The mark's type | An int such as 20250225 | A timestamp, which every interface shows as nanoseconds. Text, which would put a text column among the prices. |
| A tick for a deleted key | It is saved, and the key comes back marked. The feed remembers 4 million such keys, at 16 bytes each. | Ignoring it acknowledges what is not saved. Refusing it loses the rest of its batch. Marking every key that a tick lists breaks listings during the day. |
| A new key from a publisher with `may_list = false` | The batch is refused, as for its other rights. | Passing over it, which again acknowledges what is not saved. |
| Adopting an old series | The source names the ids, and the ledger is read through those names. It is one small commit. | Rewriting each key's entry, which takes many batches and can be cut short. |
| A series that nobody adopts | Rolls are refused. | Going on, which would leave its expired keys unmarked for good. |
| A retired source | It keeps its number for good, and other rolls end its keys' grace. | Forgetting it, after which a retired key would name no source. |

The sequencer finds a revived key from the planner's results, so an ordinary update costs no lookup. The price is that the mark is planned after
its batch has been taken. A record within 8 bytes of the limit of its size therefore gets no mark, and the loader does not count its grace.

A key that only joins a source is written in full too. With only `LIST`, another source's delete between the comparison and the batch would have left it out.

## The mark on an upgraded feed

A new feed has the mark in its first group. A running feed's groups can only be added to, since models, replayed reports and terminals' caches
all rest on them. So an upgraded feed gets a group of its own, which the broadcaster airs on the quick disk and terminals evict only with the prices.
That choice depends on a field's name, which no other part of the schedule does. It needed no change to the air's format.

These are the longest of five waits for 500 keys, in the terminal core's simulated rig: 40,000 records of 200 bytes, a cache of 2 MB, 4 Mbit/s
and 1% loss. Each is one seeded run.

| Fields read | Tuned in | From power-on |
|---|---|---|
| A price | 0 s | 3.8 s |
| A price, and an ordinary added group | 18.9 s | 22.3 s |
| A price, and the mark's group | 0 s | 3.1 s |

The group is still in a report's second section, which is fixed by the format. After a gap that mends the first section sooner, a valuation
waits for the second too, until the feed is rebuilt. That was not measured.

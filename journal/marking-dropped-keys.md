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
waits for the second too, until the feed is rebuilt. The try below measured that.

## An independent try

A model tester ran two sources of about 600 and 450 keys, a quarter of them shared, on three real servers whose clocks moved on a day at each
restart. Each day 5% of keys were absent, others expired or were new, a publisher ticked live and deleted keys, and each source also sent a damaged
file. Good files came in eight spellings. Days took turns at two rolls at once, a killed loader, a killed broadcaster and a renamed source.
Every record was compared with a model after each step.

| Run | Days | Records compared | Damaged files refused | Differences |
|---|---|---|---|---|
| Before the fixes | 10 | 25,226 | 20 of 20 | 130. Each one that was printed was a live key deleted for its stand-in expiry of 1980-01-01. |
| The same seed after them | 10 | 25,490 | 20 of 20 | 0 |
| Another seed | 25 | 63,779 | 50 of 50 | 0 |
| A third | 15 | 38,435 | 30 of 30 | 0 |

The seven real files, a 0.4.0 feed with two rolled series, 73 respellings of one sample and five changes amid a roll in parts showed no fault.
Smaller tries and reading the code found the rest.

| What broke | What was done |
|---|---|
| A stand-in expiry deleted a key on one absence. | A time before 2001 is no expiry. Counting only a recent one would also have kept truly expired keys when old files are replayed. |
| A new draft gave fields to the wrong columns when one was inserted among nameless or twin columns, and stopped filling a renamed column's field. Both then rolled with status 0. | It is refused, and asks. A field that merely loses its column is named. |
| A correction was read as a file of a source with no header. With `--max-bad-rows`, its values went to other fields. | A header of field names fits no such source. |
| A retired source's file was loaded as a correction. | It is refused. |
| A listed key with no values could match `between`, and so be dropped. | The roll is refused. |
| A record with no room for a mark was dropped unmarked. | The batch is refused. Keeping 8 bytes free in every record would have broken the stated limit, and not helped stored records. |
| A limited publisher could adopt a series with others' keys. One that may not list could take a mark away. | Both are refused. |

On an upgraded feed, these are the seconds from the end of a fade to a read of 500 keys, in the rig above. Each is the range of four seeded runs, with
caches of 2 and 16 MB and two rates of other changes. The gap stays open, since it needs a new format.

| Fade | A price | A price and the mark |
|---|---|---|
| 1 s | 0.2 to 0.6 | 0.4 to 1.4 |
| 3 s | 0.4 to 1.2 | 1.2 to 4.3 |
| 8 s | 1.7 to 3.3 | 3.3 to 4.7 |
| 20 s | 2.4 to 3.1 | The same |

It also left these. A title with a Spanish month is refused when the month changes, until its line has `<any>`. A feed rebuilt from an export gives
every key to its one source. A `KESTREL.LOAD SOURCE` whose text is no TOML stops `source list` until that name is applied again.

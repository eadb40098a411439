# How a load knows that a file is partial, or in another unit

Each tester found new words for "partial" and for "pence", since the loader looked for the words that mean trouble. Now it looks for
what is the same as before, and everything else is a doubt. A word that its lists lack can only cause a needless refusal.

## The lines round the table

| Option | |
|---|---|
| More words | Three testers in a row got past the lists within an hour. |
| Any line that is not understood stops deletes | Every source with a title or a disclaimer would need an option every day. |
| The last file's lines, in a table on the servers | It could show both lines in a refusal. It needs a new part of the log and of checkpoints, a bound and a way to forget. |
| The last accepted file's lines | `Status: PARTIAL` would be learnt on a day with nothing to delete, and trusted on the next. |
| **A hash of the first file's lines in the series' id, changed only by `--new-ending`** | Chosen. The servers know nothing of it. |

The hash has 21 bits. It is a sum over the lines' wordings, so a single new line can be named by leaving each out in turn. It also sums
facts about their numbers: that one counts the records or a section, sums a column, or is zero, and that a title has records below it. A fact of the first file must hold again.
One that holds only today is chance, so up to two may be left out. Two different files agree once in 2 million times for each combination that is
tried, of which there are usually 1 to 7 and at most 301.

The id's other parts shrank to make room: 19 bits for the columns or the name, and 14 to tell like series apart.
Another 7 name [a second source that lists the key](bugs/roll-deletes-a-moved-listing.md).

## The values

| Option | |
|---|---|
| A limit on any one value's move | Options and volumes move a hundredfold in a day. |
| A limit on a column's median move | It misses a file in which only London's rows are in pence. |
| **Many values move by one power of ten from 100 up, and nearly all the rest stay** | Chosen. Noise spreads over all factors, so it fails the second half. |

## Measured

The files were model-written, with 200 records and the titles and trailers of exchanges, vendors and database clients.

| Files | Tried | Wrong |
|---|---|---|
| Whole files with 10 keys fewer | 35 | 2 were refused: another user's name in the title, and a signature in base 64. |
| Files with a sign of being partial | 47 | 2 deleted, under the bare trailers `Note` and `Last record`, which are plain labels. |
| Sound values, with noise of up to two powers of ten | 22 | None |
| Spoilt values | 30 | 5 were loaded: all values times 10, 0.1, 25 or -1, and 2% of them times 100. [The first two are now refused](bugs/tenfold-prices.md). |

In 176 rolls of 30 simulated sources, with additions between them, one was refused: its first report's number had been within a few of its
count. Serial numbers now count nothing. Eight more layouts need `--footer-rows` from their first file on, and were not counted.

## What it cannot tell

- A number that never counted the records may come to mean anything.
- A first file whose number equals its count by chance has its next deleting roll refused, until `--new-ending`.
- An error message that has the shape of a record, with a key like the others in its sorted place, is a new record.
- `create` has no earlier values, so a first file in which every row is split at a comma shows it only by a half such as `010.50`.

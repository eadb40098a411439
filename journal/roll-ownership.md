# Whose keys a roll may delete

A roll used to delete on a guess: a file continued the series with which it shared most keys, and took every key that it had.
A key that is wrongly kept is reported and can be deleted tomorrow. One that is wrongly deleted is gone, so a doubt now keeps or refuses.

## Knowing a source

| Option | |
|---|---|
| A threshold on shared keys | Closing prices share 90% of a master file's keys. |
| A name on every roll | Certain, and every existing script would stop. |
| The file's name | It holds a date, or is `-`. |
| The columns, in the 32-bit id | 14 bits for the columns and 14 for the series would join two sources once in 16,384 times. |
| A table of series beside the ledger | It needs a bound and a way to forget. |
| **The columns or a name, in an id of 64 bits** | Chosen. It costs 4 bytes a key, or 8 MB at 2 million, and the servers know nothing of it. |

The same id has 23 bits for [the lines round the series' table](roll-doubts.md). Keeping those in the schema would have served only the first
file's source, and would have counted against the 4,096 bytes of remembered options.

## Who owns a key that two sources have

The one that listed it. If the last roll owned it, a file of traded instruments would delete the untraded ones on its second day.
If both had to drop it, nothing would be deleted once a source had stopped. The price is that a contract which a live publisher lists
before the master file does is not deleted when it expires. The roll reports such keys, and `--take-over` gives them to it.

That rule alone [deleted a listing that had moved](bugs/roll-deletes-a-moved-listing.md). A key that its owner drops now goes to a second source
whose last roll had it, if that source's keys are mostly its own.

## What nothing can tell

- `create` from equities and currencies in one file, and then a roll of the equities with the same columns, is byte for byte a day on
  which the currencies were delisted. Where a word in every row or the start of every key sets them apart, the roll is refused. Otherwise
  only publishers' prefixes or `--prefix` can.
- A second source with the same columns and mostly the same keys is the first source's next file. `--source` tells them apart.
- A plain file that is cut between rows, from a source with no trailer, is a shorter file.

The manual states each, and `--max-delete-percent` bounds them. It now counts only the series' own keys.

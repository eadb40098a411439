# Files in, and the overnight roll

## Refuse, or guess?

**The problem.** A misread file is broadcast to every terminal as fact. The rule is that whatever has one reading is
accepted without an option, and whatever has two is refused with the line and the option that settles it.

A sample was saved again in 79 ways, as people and spreadsheets do. Two were misread in silence: a total row became an
instrument, and a spreadsheet's day number 45323 became that many nanoseconds. Both parse perfectly, so they are
caught after parsing, by the sum of the column and by its range. The second check refuses a file that the format
allows, if all of a column's timestamps fall in a few narrow spans of January 1970. `--date-format nanoseconds` lets
it through. The same trial showed the advice "give --footer-rows" being offered when every row was bad.

An extra column is still refused. Dropping it would also drop a misspelt one.

The first reader used libarchive for gzip. It does not verify gzip's checksum, so a damaged digit would have loaded.
zlib reads gzip now, and a test changes one byte.

Reading is on one thread. Two million rows took 7 to 12 s to become a feed, with a flat profile, so threads were not
worth their code.

## Resuming a load

| | |
|---|---|
| A progress file beside the input | It is wrong as soon as the file or the feed changes, and needs a writable folder. |
| A sequence named after the file's hash | Loading the same file again on purpose would apply nothing. |
| **Compare with the feed, and send what differs** | Chosen. It has no state, and gives the dry run and the guard as well. It costs 10 to 20 s for 2 million rows. |

Within one run, batches are numbered under a random name, and everything unanswered is sent again to the next server.

## Pacing

Admission alone would let a load fill the air until everybody is refused. So the loader estimates each change's size
as plain differences, and spends a quarter of the link on that estimate. The runs below are full-size rolls on a
shared machine, with a terminal reading.

| Pace | Roll | Answers' age at p99 | Load average | What happened |
|---|---|---|---|---|
| 25%, a delete as 4 bytes (a40498a) | 93 s | 287 ms | 125 | A takeover, during the deletes |
| 25%, a delete as 32 bytes (6bdcece) | 93 s | 177 ms | 156 | A takeover |
| 100%, the same | 55 s | 462 ms | 135 | Versions took up to 1 s to apply |
| **25%, a delete as 128 bytes** (5ff79cf) | 103 s, twice | 83 and 91 ms | 38 to 47 | No takeover |

The wrong guess was that a delete is cheap because it is small on air. The second was that the busy machine explained
the takeover. Deletes alone did not reproduce it. A profile of the roll's last seconds did: deleting a record that has
just changed made the broadcaster rebuild its old row once for every mark. The last row of the table also had a
quieter machine, so it does not isolate the change. No update was lost in any run.

## Whose keys a roll may delete

**The problem.** `--replace` deleted every key that the file lacked, so the documented roll planned to delete what
other publishers had listed. Most feeds name no publishers, so rights alone do not tell.

| | |
|---|---|
| An owner for each key, in the committed state | Exact from any machine, but it changes the log, checkpoints and the store for one command's sake. |
| A field that names the file | Every terminal would carry it, and feeds that exist lack it. |
| Judge by the record: does it look like a row? | No state, but blind to a publisher that fills the same fields. Kept for loads that have no ledger. |
| **A ledger of the keys that files listed, in the bundle** | Chosen at first. When it is behind, keys are kept and reported. It takes 16 MB for 2 million keys. It [later moved into the committed state](unfinished-loads.md#the-key-ledger). |

Files are grouped by the keys that they share, and not by header or publisher, because two exchanges' files can have
the same header and the same anonymous publisher.

## Remembering a file's options

A feed created with `--no-value LastPric=0.00` forgot it, and the next night's roll published "no trade" as 0.00. The
options now live in the schema, which is already committed, backed up and served to `load`. Applying all of them to
every file would be a new misread: a remembered footer drops a correction's last row, and a remembered comma turns its
1.250 into 1250. So those about layout hold only for a file with the same columns.

# Absence only marks

This supersedes the grace of [marking-dropped-keys](marking-dropped-keys.md).

## The problem

Three known faults had one cause: a roll drew more from a key's absence than that its file lacked it.

- After a grace it deleted the key, with other publishers' values. On 1,480 real daily lists, 30 days had still left 5,723 deletes, and nothing in a file shows which are wrong.
- To make that less harmful, it inferred from publishers' prefixes whose a key was. It then left delisted keys unmarked, with frozen prices in complete totals.
- It took dates that 0.5.0 had read from a user's own `dropped_on` for its marks, unless the source still had that column.

## The choices

These were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What deletes? | A declared expiry, a row that says so, `purge` and `DEL`. Marked keys accumulate otherwise. | A longer grace, which only moves the loss. Deleting just what a file could bring back, the default of 0.6.0, which needed a second rule for who filled each field. |
| A stored `grace_days` | It is read and ignored, so every earlier source opens. | Refusing it, which would stop the first roll after an upgrade. |
| Whose is an absent key? | Its source's, unless that declares `foreign_prefixes`. A wrong mark makes a total partial, and loses nothing. | Inferring it from rights, as before: a stream and a second provider have the same ones. |
| A date from 0.5.0 | No load clears or deletes it until `--overrule old-marks` has accepted them all. | Judging by the source's columns, which may have changed since. |

The Bloom filter of keys that were deleted long ago went too, since after 14 million it marked one in a thousand new keys. That was a mistake, and it is back.
Without it, a tick for a key older than the last four million listed it unmarked, in complete totals. Bounded memory must err one way, and a needless
mark only makes a total partial, until the key's publisher clears it or a file lists it. To mark every key that a tick lists would err far more often, and
an exact set would grow by 24 bytes a key for ever. The filter keeps the format of 0.6.0, so an upgraded feed forgets nothing.

`EXPIRE` and `KESTREL.LEDGER OTHERS` went with the code. A loader of 0.6.0 asks for the latter, so it is refused, and cannot end a grace on an upgraded feed.

## A file cut in its last cell

`Delta Inc` was stored as `Del`, with status 0. Two guesses had looked for such cuts, by a last number's decimals and by its size, and neither saw text.
Both are gone. A plain file must end with a line break, unless its source has a line below the table or says `no_final_break`.
`draft` does not propose that habit, since the first file may be the cut one. Of the eight real files, only IVolatility's needs it.

## Overruling one check

`--trust-file` silenced every check, so an operator who passed a true crash also passed swapped columns. Each refusal now names its own check for `--overrule`.
A change of unit can trip two, and then takes two names. `draft` and `create` still take the old flag for their three checks of a file's shape.

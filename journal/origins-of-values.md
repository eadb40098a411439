# Where a value came from, and a price as one fact

## The problem

[The first design](live-values.md) kept one bit for each streamed value, never cleared it, and decided each field alone. Model testers then showed both faults on real servers:

- A load undid acknowledged prices once their writer was forgotten, had been anonymous, or had sent them as corrections, and after a rebuild from a file.
- One write froze a value against every later file. A streamed split's close gave a day's change of +25,800 for -2,000.
- A roll took a split's date, a currency, a multiplier or an ISIN, and kept the price from before. One total was 72,501 for 725.

Each came from a fact that the feed lacked: whether the file or the feed has the later word.

## Which is later

Only the chosen options were built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Date each write, and let a file replace yesterday's | Midnight UTC is in the middle of some sessions, and an old file can be loaded on any day. A clock would decide a meaning. |
| Refuse whenever a written value differs | The noon listing and every night's roll would be refused in the README's feed. |
| Store each file's values for all keys | It costs memory for 20 million keys, most of which nobody else writes. |
| **At a value's first write, note a hash of what it replaces** | Chosen. That is what the files last said. A file that repeats it has no news, whoever wrote since. |

So there are three cases. If the file has no news, the feed's value stays. If it has news and a stream holds the value, that stays as before.
Otherwise the load is refused and names the keys, but for a correction, which a file with news replaces.
A load that sets a value clears its note, so an answer is needed once and not every night.

A write may be a tick or a mend by hand, and the first file after it cannot tell.
So that file's value is sent and noted, and a second new value with no write between is refused. Taking it was rejected, since two old files would then undo a tick.
We first spared named publishers, as declared streams. But one that publishes a split writes a price once too, so only rights that name the field now spare it.
A previous close or a term is written once and not at each tick, so a stream holds those only if its rights name them.

## One fact

| Option | Why not |
|---|---|
| Tie the split's date and the close to the price, as its time is | The date would never be published for a share that ticks, and currencies and identifiers need the same. |
| Take the file's price whenever a term changes | A file that comes after the open would undo prices that already allow for the split. |
| **Refuse a row that would leave a price beside terms that are not its own** | Chosen. `--overrule stale` takes those keys whole, and `--overrule terms` vouches for the prices. |

Our first version left the name out of the terms, and a tester's case still showed, since a drafted feed declares no identifier. A new name now counts if the file has a new price too.

A model tester then found five holes in this rule, each of which is now a test. A split that an earlier file had announced changed no term on its night, so a date counts as new until the day after it is over.
A correction could bring a date alone. A key that was taken whole kept its streamed bid. With both options `terms` won, and tore the split for which `stale` was given.
And a refusal told only of its first kind, though its advice also took the keys of another.

The servers apply the loader's rule again at the commit, so they would have kept the very prices that the operator had overruled. `TAKE` names those values.
It first named whole keys, and a model tester lost 190 of 300 first ticks to a load that was only to take their closes.
A tick that comes between the comparison and the commit stays, as if it had come just after the load.

## A feed that is older than its record

The changelog of 0.7.0 said that refusals end once each stream has written again. That cannot be safe: a key that has not ticked since still holds a price from before.
Keeping all such prices would freeze the keys that only files set. So the doubt ends value by value, when a stream writes it or a load sets it.

## What it costs

A tick of a known value costs the same one lookup. A value's first write, and its first after each load that set it, reads the old record and logs about 7 bytes more for each field of the rules.
Loads note at most 65,536 keys, so that they cannot fill the record alone.

One server and its client shared three cores, with 120,000 keys in batches of 20,000. Each release ran three times, by turns:

| Seconds | 0.7.0 | Now |
|---|---|---|
| A first tick of each key | 0.37, 0.37, 0.39 | 0.64, 0.53, 0.58 |
| A second | 0.22, 0.25, 0.26 | 0.24, 0.20, 0.26 |
| A roll with new prices for four fifths of them, which stay | 0.98, 0.99, 0.95 | 1.81, 1.98, 2.05 |

The roll is slower since it now sends those prices to be noted.

## What remains

- A price that was written once, by a publisher that is not occasional, outlasts the first new file. A field outside the rules stays until `--overrule streams`.
  Counting writes would not mend that: a thin share ticks once a day too, and its roll would be refused each night. This was reasoned, and not built.
- A column that declares more keys live than its streams write keeps their old prices.
- After an upgrade from 0.6.0 or a rebuild from a file, a field outside the rules is protected only for a named stream, and once that has written again only if it has written that field.
- A correction beyond the bound is replaced by the next file, as `OneFact.ACorrectionOutlastsTheFileThoughTheFeedRemembersManyKeys` shows.

# Reports that can be undone

This follows [old-versions.md](old-versions.md) and [old-values-share.md](old-values-share.md), and builds the section "Reports" of
[air-format-4.md](air-format-4.md), with the departures that it names.

## The problem

Every old value aired beside the report that replaced it. That took a twelfth of the link on `brief`, from the disk that first reads wait for.
A tenfold burst outgrew the share, so the snapshots that spanned it aborted.

## What was built

Numbers always air as differences, and texts that keep their length as masks. A snapshot holds the ring, and undoes it. Only the old values of the other edits
still air. Bytes for each update, from `kestrel-lab codecs` at full size:

| | Report: shortest forms | Reversible | Old values: before | Now |
|---|---|---|---|---|
| `market` | 11.3 | 14.5 | 15.5 | 0.14 |
| `wide` | 11.0 | 13.2 | 15.4 | 0.00 |
| `registry` | 15.4 | 18.3 | 18.0 | 12.6 |
| `brief` | 20.1 | 19.9 | 20.9 | 0.00 |

Times are what grows. The new ones of a report are all alike, and their differences are as varied as the old ones.

The grid ran once, with `--scale 0.25 --seconds 40 --reads 100 --terminals 2 --snapshots 60 --slowdown 0`, on 845ba54b and on this change before the ring was cut.
One abort is 1.7%.

| | Whole records, p99 | From power-on | Paused snapshots that abort |
|---|---|---|---|
| `brief` | 52.1 to **45.7 s** | 71.6 to 62.0 s | None |
| `brief` in a burst | 66.5 to 58.0 s | 81.6 to 62.0 s | 50% to **none** |
| `registry` | 16.7 to 16.1 s | 36.2 to 35.5 s | None |
| `registry` in a burst | 24.3 to 24.4 s | | None |
| `wide` in a burst | 1.7 to 2.1 s | 25.5 to 23.4 s | 11.7% to none |
| `market` in a burst | No wait | 25.1 to 23.1 s | 11.7% to none |

In worse weather, the share of paused snapshots that aborted was this, on four seeds at `--scale 0.1`, on 841b03a9 and 3bb7a8c2:

| | Before | After |
|---|---|---|
| `registry`, bursts of 200 ms (three seeds) | 38, 10, 28% | 12, 5, 12% |
| `wide`, a fade of 0.5 s in a burst | 12, 17, 15, 10% | 0, 10, 0, 12% |
| `brief`, 5% loss | 3, 7, 2, 0% | **17, 10, 15, 8%** |

The last row is worse. In the seed that we traced, every such snapshot grew older than two cycles, and none lacked an old value. We think that they waited for a lost page's next turn, with a life
that the shorter cycle has cut and with fewer pages cached. Letting the reports of snapshots past 0.75 of a cycle give way to pages did not help (17, 15, 22%), and was dropped.

The fade in a burst costs `wide` as much as before at p99, which is 18 to 29 s. But its median was 8 and 9 s in two seeds, where it had been nothing, and prices once waited 12 s. Reports are a fifth larger, and so is the gap.

## The mask

| Form, for 26 of `brief`'s 20 letters | Bits, by arithmetic | Why not |
|---|---|---|
| The value in a Huffman code, as before | 114 | It cannot be undone. |
| XOR of the bytes | 130 | It costs 2 bytes an update, and a table that it could patch would be 13% wider. |
| Differences of the letters' ranks | 114 | They cannot patch a sum over GF(256). |
| **XOR of the texts, packed three letters to 13 bits** | 113 | |

So one form serves pages and the live code, where the design had two. The alphabet travels in the piece, so a report needs no layout, and nothing new is committed.
A reader also passes over another record's mask by its length, where it had to decode each letter.

## Where the other old values air

The design put them in a last part of each piece, with a second stream for the parts that a burst leaves out and for repeats. That stream needs frames, a queue and a store in
the terminal, which is all that history frames are. So the last part would have been a second mechanism, and we did not build it. By arithmetic it would also have cost `registry`:
its reports would grow from 18 to 31 bytes, and with them its repair and every terminal's ring, snapshot or not.

History frames therefore stay, and carry less. [An earlier try](old-versions.md#what-history-carries) at that failed, because numbers still aired whole and a snapshot lost its ring at a
sixteenth of the cache. Now the ring comes before pages, and takes up to a half of the cache ahead of prices and a third ahead of keys.

A repeat with every old value airs wherever one did before, and takes a snapshot across a gap that was not repaired. Repeating the pieces would have taken twice the air for text.

## What went wrong on the way

- The first draft left a removed record's empty fields out of every frame. Across a gap, a snapshot would then have taken the slot's next record's value for its own. A unit test
  failed. Complete frames now have those fields, and an absolute edit whose old value is not named is never given one.
- A snapshot from before a gap did not hold the ring after it, so it waited for the repeat of every later version, and grew too old.
- Frames with no entries still took 210 bytes each in a terminal, which was 44 KB of a cache of 290 KB. They now only lengthen the run before them.
- A group that airs as rows needs whole values, and became one only by having them. The sender now counts rewrites in any form, and asks for whole values first.
- Differences can make a batch larger, as when it resets a field everywhere. One that would be refused is coded again in its shortest forms, and so is every report while over 1.5 s of them are queued.

## What is left

A snapshot still aborts once the reports since its version outgrow the cache: 98% of the paused ones do on `sealed`.
A long burst of text still outgrows `history_share`.

## The further savings

| Step | What it could gain | State |
|---|---|---|
| Filling a model | The trainer kept bytes back for later columns that needed none, so `registry`'s model took 51 of its 60 KB. A second training makes it 59 KB, and a record 32.80 bytes from 33.39 in that group, at scale 0.15. That is 1.2 MB at full size. Its training takes twice as long. | Built |
| Models beyond one frame | 32.25 bytes with 81 KB, and 31.72 with 128 KB and four times the sample: a further 2.2 MB | Not built. A model must then air in parts. |
| Words in reports | Not measured again. It is the largest saving left on `registry`. | Built later: [near-the-cache.md](near-the-cache.md) |
| Ids once | Coding both sections as one piece bounds it: 18.2 bytes against 20.1 on `brief`, 9.7 against 11.0 on `wide`. By arithmetic that is under 2% of `brief`'s wait. | Not built. It ties each section's cuts and gaps to the other's. |
| Shared tables | Versions 2 ms apart take 1.4 to 1.5 bytes an update more than at 25 ms, on `brief` and `wide`. Sparser ids account for about 0.9 of that. | Not built. Pieces would no longer stand alone. |

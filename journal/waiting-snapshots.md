# Snapshots that wait, and scans that aborted

## What a waiting snapshot holds

A snapshot holds every report since its version, in case another step asks for new records. Beyond the cache a step waits most of a turn, and those reports evicted
up to 24 MB of pages. Each megabyte lengthens every other read of that terminal by about a third of a second, so snapshots made the whole tail:
of 171 reads of `memo` on 0.6.0, the median took 54.2 s and p99 63.2 s.

A step that waits already follows the reports for its own records. So the ring serves only a further step.

| Option | Result |
|---|---|
| Hold everything, as before | The tail above |
| Give up any hold that passes a sixth of the cache | The worst of 68 reads fell from 65.1 to 57.3 s in a prototype. But a paused snapshot would abort, and the brief asks that it finish in a later cycle. |
| **Give up a section's hold past a sixteenth, only while every open read of the snapshot waits** | Chosen. On `brief` the median of 80 reads was 51.4 s and the worst 52.0 s, and none of 20 paused snapshots aborted. |

That is one run of the grid at a quarter of the size, before the pages' sums were thinned. With thin sums, one such run of `memo` gave 46.0 s at the median and 48.6 s at worst,
and none of 20 paused snapshots aborted. An earlier run with thin sums and no cap, of other reads, gave 46.5 and 50.9 s.

A snapshot's first step, a piece of a scan and a snapshot that names a time keep their reports, since they are sure to go on or cannot be tried again.
The cost is that a third step which asks for new whole records aborts, if the second had to wait that long. `with_snapshot` then tries again, with the first two steps' records in hand.

## Why a scan of every whole record aborted

`kestrel read --all` on `market` at full size aborted in two tries of two, after 36 and 37 s, with 97% and 94% of the records read. It kept saying "collecting old versions from the air [1253 of 1254 in hand]".

Once memory is short, pages move on past the snapshot. An item from such a page was tracked: brought forward to the newest version, and then taken all the way back. If any of a piece's 1,250 records had
had a whole edit in the last second, the piece waited for that old value to air, though the page was from before the edit. Keys waited likewise for the old keys of the newest version, whenever any key of the stretch had moved since the snapshot.

An item now goes back from its page's own version and is never tracked, and a scan waits only for the old keys of its stretch's last move. The same scans then ended, in 23 and 30 s of the 37 that a snapshot lives.
The server, the publisher, the daemon and the command shared three cores in all four runs.

What now stands in the way is processor time. The daemon took 30 s for the first scan, which is 15 µs a record, and the command 9 s to write it as CSV. A scan on a slower machine can still grow too old.

## Why snapshots aborted on a lossless link with channels

An audit saw 8 such aborts in 6,358. `test_a_snapshot_outlasts_a_removal_in_a_small_channel` showed the same, with no fault, in 3 of 22 runs on crowded cores. A trace of the sender's queue of old values gave two causes.

| Cause | Fix |
|---|---|
| A channel's part of the link followed what its old values had lately taken, so it climbed slowly from nothing. 184 kB took 10.8 to 11.8 s, and a snapshot may live only 10. | A queue asks for its whole share at once. The same bytes took 4.0 to 4.5 s. |
| The need for old values is scaled from one version in 37. If a large removal was that version, every later report seemed to need far more than any share could carry. The plan then halved the share, and the queue was given up after 2 s. | The sender also measures what the last second's versions really took. |

We did not run the audit again, so its aborts may have had other causes too.

## Snapshots in the least caches

Two tests of snapshots in 256 and 290 KB began to abort once the quick stream had a third of sums, and the cache was a log of rows. A trace showed the snapshot's reports given up for want of 8 to 9 KB, while the receiver held 44 to 51 KB.

| Change | Result |
|---|---|
| Give up repair's windows first | Both still aborted. |
| A quick disk that alone is beyond the cache keeps its former share of sums, so that its turn is no longer than before | One passed. |
| The receiver gives up what it can spare before a snapshot is ended | By itself, the same one passed. With the row above, both did. |

## Two more ways to need old values

We then ran the audit again, once, with splits and no faults of servers. One of the lossless terminal's 2,088 calls aborted. Its snapshot began 16 s after power-on,
with a cycle of 10 to 15 s, and met a batch of 25,000 records on a link of 4 Mbit/s. We did not trace that read. But a cache that holds the market should hardly need old values,
so we looked for the ways in which it does, and a test showed each of these.

| Cause | Fix |
|---|---|
| A page that first came just after a snapshot's version was replaced at every later airing. The snapshot then needed the old values of every version since, and not only of the first few. | A cache with room keeps that page too. |
| While reports queue at the sender, pages overtake them. Only a terminal of several channels put those aside. With one channel they replaced pages that could be read, so a read waited for the queue and a snapshot needed old values. | Such a page now waits for its reports, if it would replace a cached one. |

The second changed nothing in the grid's bursts on `wide` and `memo`.

Two further runs of the audit still had two and three such aborts, so we traced every item that a snapshot could not take from its page. In one channel, many pages were unusable even at the newest version,
for the whole run, and its ring never moved from version 12. That fits pages from the first second whose model the terminal never heard: they counted as kept for a snapshot, and overlapping snapshots refused every later airing.
A test showed that fault. Only a page that can be read is now kept, and in the next run the ring moved and the snapshots that needed any later page fell from 110 to 51, counted in each channel.

That run still aborted 2 of 1,473 calls, both within about 15 s of a split's end. Their late keys lay where the split removed its old copies, or where keys kept coming and going.
We think that such pages close and are dropped, so that a snapshot needs the old values of the whole removal. That is not mended.

# Coding pages

## The problem

The wait for whole records is what the cache cannot hold, over the air that is left for it. With 2 million records and about
2 MB/s, each byte a record is a second, and near 27 bytes the wait is gone. The `market` records are 200 bytes wide, 143 as
varints and 57 under `zstd -12`. The codec must also work on schemas that it has never seen, give one price in a few
microseconds, and code each page alone.

`market` was fixed before any codec existed. Its first draft came to 54.3 bytes under zstd, short of the 55 that we had set,
and gained a high and a low price.

## The options

| Option | `market` | NSE | Outcome |
|---|---|---|---|
| Fixed-width numbers (e09ff4e) | about the record's width | | The baseline |
| Varints | 143 | 120 | Kept for pages with no model |
| zstd over the whole sorted file, which no single page can match | 57 | 28 | Not built as a codec |
| A trained model with rANS (be3eadc) | 25.0 | 10.8 | Kept |

Adaptive coding was rejected on paper: 160 rows are too few to learn anything from, and mixing bit by bit is far too slow
for prices. So all learning happens on the server, and terminals get fixed tables.

A page mixes shares, bonds and option chains, so no one predictor suits a column. We took the idea of learned context trees
from lossless image coding: a tree asks about the cells already known, and its leaf picks both the predictor and the
probabilities. With no tree at all the ticking group takes 18.8 bytes, against 17.0.

| Bits a cell that a split must save | Ticking group, bytes | Decode a page | Model in memory |
|---|---|---|---|
| 0.003 | 17.00 | 93 µs | 134 KB |
| **0.01** | 17.02 | 90 µs | 127 KB |
| 0.03 | 17.05 | 85 µs | 111 KB |
| 0.06 | 17.11 | 81 µs | 85 KB |
| No splits | 18.77 | 55 µs | 22 KB |

Allowing 200 leaves in place of 96 changed nothing on `market`. All times here were taken with every core oversubscribed.

Where a column's true entropy is known, the codec is close: the ISIN has 35 random bits and takes 35.1, and the names of
shares have about 23 bits and take 23.4.

## Data that it was not tuned to

The first run on other tables, before any change was made with them in view, gave 10.8 bytes (NSE), 4.2 (Upstox), 10.6
(Nasdaq), 10.8 (SPX) and 42.1 (synthetic order books with ISINs for keys). Later changes were judged on all of them, so
today's figures are no longer blind.

The order books showed a real fault. Columns were ordered by how much each pair helped one another, which cannot see that
turnover is price times volume, and so coded the product first.

| Order of numbers | NSE | SPX | Order books | `market` |
|---|---|---|---|---|
| By pairwise gain (be3eadc) | 10.92 | 11.00 | 42.81 | 25.32 |
| As declared | 10.91 | 10.77 | 43.20 | 25.14 |
| Small to large | 10.86 | 10.92 | 39.90 | 25.37 |
| **The better of the last two, by trial** (b612c7f) | 10.82 | 10.75 | 39.91 | 25.18 |

The clever rule lost to two plain ones, and was deleted.

Opaque binary records with a fixed layout compressed well, but took 9 µs a row to encode, because each unchanged zero was
spelled as a letter. A part that copies from the same place in the row above made that 2.9 µs, and decoding 2.7 times quicker.

## Speed: a wrong guess

We expected 15 to 20 ns a cell and measured 40 to 50, so one price took 25 µs: a whole page of keys and half a page of prices.
The budget was 10.

- Keeping the decoder's state in registers and dropping divisions gave the encoder 15% and the decoder almost nothing. The
  decoder is one chain of dependent loads, from a trait through the tree and the table to the next trait.
- Compiling for x86-64-v3 gave 3%, and was not kept.
- Decoding fewer rows worked. Pages of keys and prices are cut into segments that stand alone, and a key is searched for
  without storing the rows that are passed (2d78b5b). That took 7.6 µs, for 0.15 bytes a record. Deeper trees for those two
  groups then won back 0.2 bytes. It is now 8 µs at scale 0.05, and 10 µs at full size, where the pages miss the processor's cache.

Other groups were not segmented then, since a tenth of a byte was a tenth of a second and the decoding 60 ms a portfolio.

## The second round

Figures from here on are for the same pages under each commit: about 2,000 pages of each full-size workload after 30 s of updates,
and the whole of the other tables. Those that train are not measured.

| Bytes a record | `wide` | `market` | `registry` | NSE | Upstox | Nasdaq | SPX | Order books |
|---|---|---|---|---|---|---|---|---|
| Before 3dd45a6 | 28.63 | 24.94 | 44.23 | 10.54 | 4.29 | 10.50 | 11.03 | 39.52 |
| 3dd45a6: plain bits join the rANS stream | 28.45 | 24.82 | 47.29 | 10.43 | 4.25 | 10.36 | 10.96 | 39.34 |
| 850bfc1: long word lists, grids by page, more hints | 28.24 | 24.74 | 37.75 | 9.37 | 4.22 | 9.98 | 10.86 | 38.72 |
| af4ffee: segments in every group | 28.33 | 24.82 | 37.82 | 9.54 | 4.25 | 10.15 | 11.09 | 38.98 |
| dfd67c9: a wider sample, freer trees, finer residuals | 28.25 | 24.49 | 37.56 | 9.21 | 4.22 | 9.84 | 10.94 | 38.77 |

We did not find why `registry` lost 3 bytes in 3dd45a6. The next commit replaced its word lists. 17c7a59, between them, changed only
words in the docs.

### Reaching a row

[lockstep.md](lockstep.md) continues this.

Once whole records came from the cache, decoding was the wait: 50 ms for 500 records of `market` on one core, and 30 ms for `wide`.
A third of the time for a number went on walking its tree, and as much on its table.

| Option | Gain | Outcome |
|---|---|---|
| Each trait masks out leaves, in place of a walk | 7% on ticking numbers, none on short text, 20% on prose | Kept. It limits a tree to 64 leaves, for 0.02 bytes, and makes depth free. |
| Two levels of the tree in one node | Not timed | Dropped unfinished, since masks remove the walk |
| Skipping the traits that no tree asks about | About 10% on numbers | Kept |
| Fetching two entries of a table at once | None | Dropped |
| `-O3`, or x86-64-v3 | None, and about 5% | Dropped |
| **Segments in every group** | 2 to 7 times | Kept |

The first round had guessed that segments were too dear for the large groups. They are nearly free for numbers:

| Rows in a segment | `wide`, ticking | `wide`, descriptive | `market`, ticking | `market`, descriptive | `registry`, text |
|---|---|---|---|---|---|
| 160 | 17.41 B, 23 µs | 5.37 B, 20 µs | 16.89 B, 39 µs | 5.20 B, 37 µs | 33.87 B, 127 µs |
| 80 | 17.44, 14 | 5.45, 11 | 16.85, 21 | 5.29, 19 | 33.84, 69 |
| 40 | 17.47, 8 | 5.57, 6 | 16.92, 12 | 5.45, 12 | 33.88, 37 |
| 20 | 17.56, 6 | 5.81, 4 | 17.22, 8 | 5.76, 7 | 34.81, 22 |

No one length suits them all. So training measures what a segment takes to start and how many symbols a row has, and picks the
length at which a microsecond for a reader costs 0.006 bytes a record, or nine times that for keys and prices. A whole record then
took 46 to 49 µs on `market` against 99, 25 on `wide` against 60, and 25 on `registry` against 186. Those are two alternating runs at
a load average near 65. The price was 0.09 bytes on `wide`, which better training won back, and models that take 75 KB more memory
there and 170 KB more on `market`.

### Fewer bytes

| Tried | Result |
|---|---|
| Parts of 1,000 pages in place of 280 whole ones | 0.2 bytes on `market`, where one page is one or two option chains |
| Four classes of residual to each doubling, in place of two | 0.03 on `wide` and 0.1 on order books. It lost 0.06 on NSE and SPX, and on `market` under the old sample. |
| Keeping predictors that gain little | 0.1 on `market`, 0.2 on NSE |
| No limit on depth | 0.2 on Nasdaq |
| Smoothing each table over neighbouring sizes | 0.1 on SPX, 0.02 or less on the large tables. Dropped. |
| Four hints, or traits from four rows back | Gains and losses of up to 0.16 on small tables, under 0.01 on the large ones. Dropped. |
| Trying two more orders of the columns | Worse on `market` and SPX: the trial that picks one is too noisy. Dropped. |

`wide` hardly moves because little is left. By its generator's distributions, its groups hold about 27.6 bytes when each is coded
alone. About 1.1 bytes more could go if the opening and average prices could lean on the first group. But groups air at different
versions, so a page cannot count on another.

Two faults came from the limit on a model's size, which the measuring command sets to 60 KB and the broadcaster to a share of the link.

- At 40 Mbit/s that share was 36 KB, where `registry` takes 41.1 bytes against 37.6. It is now 14 ms of the link, not 8.
- At 2 KB the finer classes made the columns' first tables too large, and training gave up: `market` took 50 bytes, not 29. A table
  now drops its rarest symbols to fit. Doing that to tables of letters cost `registry` 18 bytes, so it is for numbers only.

### Records that come in any order

A key takes any free slot, so a load in random order leaves neighbours apart. These are after such a load, 500 keys to a version:

| Bytes a record | `market` | `wide` | Times that the load airs a record |
|---|---|---|---|
| From a file, at 3dd45a6 | 24.82 | 28.45 | |
| Rows coded by slot (before 3dd45a6) | 30.35 | 32.41 | 1.5 |
| Rows coded by key, with their order spelled out | 27.27 | 30.86 | 1.5 |
| Rows coded by slot, and a page sorted when it splits | 27.95 | 30.53 | 2.5 |
| **Both** (3dd45a6) | 25.95 | 29.61 | 2.5 |

What remains is the order itself, which each of four groups spells. Sorting in the background removes it in about half an hour. A sorted
page airs whole in the reports and stays in every terminal's ring until its next airing. By estimate, sorting five times as fast would
take 6 MB of the cache to save 2. A change that only renumbers a page's slots would be cheap, but every reader of record ids would
have to follow it, and it was not built.

A terminal that codes a page again has no keys at hand, and lost the order. It now tries the page's earlier order too (ec32d19).

On a real feed, with one server and a terminal that read 500 new whole records twice a second over HTTP:

| Records | Pages in the cache | A read, once settled | Before that | Load average |
|---|---|---|---|---|
| `market` from a file | 49.8 MB | 0.03 s | | 110 |
| `market` in random order, into an empty feed | 52.9 MB | 0.05 s | Settled 24 s after the load ended. Late in the load, reads ran past their 60 s. | 100 |
| `wide`, the same | 59.5 MB | 0.04 s | Settled about 40 s after the load ended | 85 |
| `market` after every name turned Cyrillic | 50.0 MB | 0.04 s | One read of 17 s, which ended 14 s after the last rename | 70 |
| 30,000 records of 255 numbers | 9.6 MB | 0.05 s | | 115 |
| 10,000 records with 1 KB of words, or of random letters | 2.2 MB, 6.5 MB | 0.03 s, 0.04 s | | 135 |

Only the last two rows had updates. An empty feed also groups `market` worse, since it cannot tell that a strike is fixed. `wide` in
random order filled 63.3 MB of the cache with no updates, so with them it is unlikely to fit until its pages have been sorted.

### When to train

A timer left a stale model for up to 15 minutes. Training when a group's bytes rise 1.5% mended most of that. But a model learned while
names were half rewritten then stayed, 11% worse than a fresh one, because costs only fell from there. A large saving now brings further
tries at doubling intervals (433d893). Trying after every saving was rejected on paper: timestamps drift all day, and each new model
sits beside the old one in every terminal for a cycle.

## What is left

- Coding a ticking page again costs a terminal about 250 µs, so it must fold changes into its pages seldom.
- The sequence number and the first timestamp take 7.2 bytes. In `market` one is a smooth function of the other for each venue,
  so about 5.2 would do. Learning that curve would suit our generator more than real feeds, and was left alone.
- Pages cannot see the key or the first group. Moving the other three prices into the first group saves 0.3 bytes, and the
  descriptive group spends up to 0.7 on what the key already says.
- A rANS stream that starts from zero wastes about a byte, by estimate, in each of a page's dozen segments.

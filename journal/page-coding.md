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

Other groups are not segmented, since there a tenth of a byte is a tenth of a second and the decoding is 60 ms a portfolio.

## What is left

- Coding a ticking page again costs a terminal about 250 µs, so it must fold changes into its pages seldom.
- The sequence number and the first timestamp take 7.2 bytes. In `market` one is a smooth function of the other for each venue,
  so about 5.2 would do. Learning that curve would suit our generator more than real feeds, and was left alone.
- Pages cannot see the key or the first group. Moving the other three prices into the first group saves 0.3 bytes, and the
  descriptive group spends up to 0.7 on what the key already says.
- NSE's open interest is a multiple of a lot size that differs for each underlying. Eight fixed grids cannot follow that.

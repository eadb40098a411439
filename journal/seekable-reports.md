# Seekable reports

## The problem

A first read brings its records from their pages' versions to the newest through the ring, which is about 22 s of reports. On `wide`
that is 690,000 entries, of which the read needs about 130. [The first coding](report-coding.md) was by column, with the ids as one more
Huffman-coded series, so a reader decoded every id, and every value of any report in which it found one. That was 40% of a read, and
nearly all of the cost of a watch.

Reports air several times over and lie in every terminal's ring, so the new coding could not be more than about 3% larger.

## Ids

| Option | Size | Speed |
|---|---|---|
| The Huffman code, in a tight loop | The same | Each id waits for the one before. A prototype's pass took 12 ms. |
| Elias-Fano, tested sixteen at a time | A prototype was 3% larger in all. It cannot profit from clusters, and 30% of the gaps on `wide` are under 8. | 1.2 ms a pass with AVX-512 |
| **A Rice code in two streams, with one narrow bin for close gaps** | No larger | One scalar loop, with no table on its critical path |

The unary ranks lie apart from the plain low bits, so a loop finds each rank by counting zeros, and one addition gives the id. It has no
skip pointers, which would cost half a bit for each id. A reader stops at its highest id, and passes over whole pieces by their range.

## Values

Values go row by row in chunks of 32, with the old bins and Huffman codes. Each chunk's length costs about a byte. A text may use the
ends of the one before in its chunk, or a dictionary of the texts that repeat. Three changes paid for the chunks:

- A record that closely follows another is predicted from that one. Before, it was predicted from the last *close* record, so the second record of each chain paid in full.
- A column gets a second code for close records only if that pays. Before, every column had two.
- Characters have a Huffman code of their own, in place of bins.

**Our first version was 2.5% larger on `market`, and 6% in large reports.** A mask of 24 columns overflowed into a second one that cost
a bit for each record. And the trials of a predictor binned a sample of 64, in which ten clusters of sequence numbers looked dear, so
differences won that took 21 bits in place of 12. Masks now hold 48 columns, and a trial is judged by the spacing of its sorted sample,
with the cost of the code weighed by the sample's share. We also guessed that calling a gap under 8 close would gain on `wide`. It made no
difference there, and lost on `market`.

## What it gains

Each figure is for one version of 25 ms, both sections, as a mean of 400 at full size. A seek is for 500 random ids, with warm caches.
Old and new ran side by side on a busy machine, where times moved by half between runs.

| | Bytes | Seek, µs | Decoding, µs | Coding, µs |
|---|---|---|---|---|
| `market` | 5,644 to 5,651 | 17.5 to 4.9 | 83 to 46 | 887 to 856 |
| `wide` | 5,007 to 4,935 | 18.4 to 5.2 | 89 to 66 | 976 to 931 |
| `registry` | 7,696 to 7,544 | 21.0 to 4.8 | 184 to 110 | 784 to 523 |
| `brief` | 10,156 to 9,999 | 30.4 to 6.7 | 241 to 119 | 1,263 to 542 |
| `sealed` | 44,581 to 44,575 | 14.7 to 2.8 | 93 to 75 | 379 to 270 |

With ten versions joined into one, as in a burst, the bytes fall by 0 to 1.5%, and a seek is 5 to 30 times quicker. Old values change
by less than 1.5%. At the quietest, a seek took 2.8 µs on `market`, against 13.2.

So a seek is four to five times quicker, where the prototype's vector code was 13 times. What is left is the scan, at about 30
instructions for each id, and the codes of each report that has a wanted record.

Fetching each report's ids into the processor's cache while the one before was read gained nothing: 500 whole records took
14.8 ms without it, and 15.3 with. It was not kept.

# Coding reports

This entry is about the codes for numbers. They are now laid out [by row](seekable-reports.md).

## The problem

Reports have priority and air twice, with parity, so their bytes come out of the carousel more than twice over. A report
must stand alone, because a terminal that lacks a model must still follow the versions. It has 500 records at the usual
rate, and anything from one to hundreds of thousands.

## Ranges in place of a fixed code

Golomb codes or varints with a parameter for each column were the obvious choice, and were not built. The numbers in a report
fall in clusters: ten venues have ten sequence numbers and ten latencies, and price moves sit on a few multiples of a tick. So
each column is cut into the ranges that suit this report, with a Huffman code for the ranges. The same routine then serves for
id gaps, for which fields a record has (a frequent set becomes a range of one value, so no dictionary is needed), for lengths and
for characters.

Records that directly follow another get a column set of their own, because a requoted chain has times that are microseconds apart
while the rest are spread over the whole interval. Its gain was not measured apart.

## Differences against absolute values

Both were built: absolute values alone (4126a6e), and a choice for each column of each report (6d1f19a). `kestrel-lab codecs`
prints both.

| Bytes an update | Absolute | With differences |
|---|---|---|
| `market`, 5 ms | 12.59 | 12.16 |
| `market`, 25 ms | 11.12 | 10.67 |
| `market`, 100 ms | 10.76 | 10.37 |
| `market`, 10 s | 9.16 | 8.95 |
| Order books, 25 ms | 11.09 | 9.09 |
| `hostile`, 25 ms | 201.84 | 201.84 |

We expected differences to matter far more. On `market` they save 4%, because most of an update is an id, a fresh size and two
nanosecond times, and a time is nearer to the others in its report than to its own old value. Where records have their own
counters and whole ladders of prices move, they save 18%.

Differences were kept. They have a price: a terminal must apply each exactly once and in order, which it has to do anyway to
keep its promises. Old values for marks have nothing to differ from, and stay absolute.

## The interval

Going from 25 ms to 100 ms saves 3%, and going to 5 ms costs 14%. So the codec gives no reason to hold reports back.

## What went wrong

- Boost's spreadsort subtracts the least number from the greatest, which overflows for a column that holds both extremes. The
  sanitizer found it, and pdqsort replaced it.
- A column that never varies takes no bits, so a few bytes could claim millions of records. Readers now bound the cells by the
  report's length, and writers pad to meet the bound.

Encoding takes 1.1 µs an update at 25 ms, which is 2% of a core. Much of it is fixed for each report, in trying predictors and
ranges, and it falls to 0.3 µs in large reports.

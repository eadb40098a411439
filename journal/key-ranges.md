# Pages as key ranges, against dense ids

## The problem

The starting design gave each key a dense id at load, reused ids after deletion, and made a page a run of ids. That is in key
order only on the first day. Options list and expire daily, so ids get handed to whatever key comes next. Three things
then suffer: neighbours in a page stop resembling each other, so pages compress worse; proving a key absent takes the
whole directory; and a prefix scan touches every page.

With key ranges, a page owns the keys between two bounds. One page of keys proves a key absent. The price is that a full
page must split and a sparse one must merge, and a moved record airs whole.

## What was measured

`kestrel-lab year` (measured at f465321; `lab/store_year` in a97ffdc) feeds the same listings and delistings to the shipped store and to a model of dense ids
(its `dense_ids.h`: lowest free id, 256 to a page), and codes both with the shipped page codec, trained afresh
at each row. Only the layout of dense ids was built. There was never a terminal for it, so the cost of absence proofs and
scans is argued and not measured.

| Day | Keys listed | Records moved | Coded bytes a record: key ranges | Dense ids |
|---|---|---|---|---|
| 0 | 0 | 0 | 1.50 | 1.50 |
| 56 | 862,402 | 211,975 | 1.69 | 2.11 |
| 168 | 2,666,884 | 713,256 | 1.82 | 2.94 |
| 280 | 4,490,100 | 1,234,638 | 1.81 | 3.26 |
| 392 | 6,309,034 | 1,767,739 | 1.81 | 3.52 |

Key ranges lose a fifth and then hold still. Dense ids are twice as large after a year, and still growing. Moves add 0.28
records to the reports for each key listed. The synthetic records are far more regular than real ones, so the gap in
bytes (1.7 a record) will carry over better than the ratio.

The first run of this comparison used the plain codec, before there was any compression. It showed dense ids 0.7% smaller,
which says only that they have fewer pages. A layout cannot be judged apart from the codec that will code it.

Key ranges lose their fifth because a new key takes the lowest free slot, so a page is in key order only in stretches.
Sorting a page again would renumber its records, which is a move of all of them. That came later: see
[page-coding.md](page-coding.md#records-that-come-in-any-order).

## Where to cut

Halving a full page is the textbook rule. It moves 128 records, and leaves half-empty pages behind rising keys. Instead:

- A page keeps the run of about 160 keys that holds the most records already in it, since only those cost air. A new chain
  of 5,000 options inside one page moves only the smaller side of that page.
- Rising keys open a new page at 160 and move nothing. In the last page that is easy to see. Elsewhere the evidence has
  to be in the page itself, because the planner keeps no state between versions: eight keys in rising order in the slots
  that a load leaves spare. One key above all the others is no evidence: one random insert in 160 looks like that.
- Merges are optional, so they get a budget of 32 KiB a version. Otherwise deleting one key from each of thousands of
  sparse pages would make a report too large to accept. Merges that had to wait are found by looking at one more page
  with each version.

A weakness remains: splits have no budget for a whole version. A batch that adds one key to each of thousands of full
pages moves 96 records for each, and may be refused as too large. It succeeds in smaller batches.

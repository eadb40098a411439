# Encoding pages in lockstep

## The problem

In a burst of updates a terminal must code its busy pages afresh faster than the reports fill its ring. A page of ticking numbers took
0.2 to 0.26 ms to encode, and the recoder needed 15 s for a group that it had to get through in 4. The same encoder took half of the
broadcaster's time.

Times are microseconds for one page of about 208 rows, on one thread of a busy AMD EPYC virtual machine, at scale 0.15. The same program
varied by half between runs. Figures before 3efef20 are means of one pass, and the later ones are the best of 15 or more, which flatters
them by up to a third.

## The roofline

By estimate a number takes about 30 scalar instructions that differ by lane (its load, its share and its output word) and 15 as its part of
vector ones. At 3 a cycle and 2.6 GHz that is 6 ns, or 12 µs for a page of `wide`'s ten ticking columns. We reach 26. The profile is flat:
no stage takes over a fifth.

## The design

The encoder of numbers is written once for any number of lanes, and shares the decoder's cursor. With one lane it is the plain encoder,
which training uses. It makes the choices that the old one made, so sizes are the same to the last printed digit on four workloads.

- It codes a column at a time, so that one column's tables stay in the processor's cache.
- Most cells end in one share and some plain bits, which are kept for all lanes at once. Changes of grid, escapes and text go to a list
  of single steps.
- rANS divides by a share's size. The quotient is below 2^49, so a division of doubles and one correction give it exactly.
- Each lane has a sheet of its own for text, so a group of prices with a currency still goes side by side.

## What each change gains

| Change | `wide`, ticking: encode, decode | `market`, ticking: encode, decode |
|---|---|---|
| Before, with 16 pages decoded at once | 195, 65 | 207 to 263, 125 |
| 64 lanes, and whole pages decoded straight into columns | 61, 36 | 176, 80, in long segments |
| An index of shares (3efef20) | 46 | |
| A loop that had stayed scalar, and prefetching (cda26ea) | 26, 30 | 72, 58 |

| `wide`, ticking | One lane | SSE2 | AVX2 | AVX-512 |
|---|---|---|---|---|
| Encode, decode | 147, 86 | 68, 59 | 53, 53 | 26, 30 |

A call needs many pages: one takes 210 µs, two 90 each, six 80, and eighteen about 45. The broadcaster's pieces of work have about six.
The ring and its edits add about 30 µs to a page of `market` in a burst, by their share of a profile.

## The options

| Option | Outcome |
|---|---|
| An index of shares inside each table | Built first. It made models a tenth larger in every terminal's cache, and was slower than an index that lives only as long as a call. |
| 32 lanes, so that the scratch fits the second-level cache | 1.2 to 1.6 times slower. GCC gives a loop one size of vector, and a loop that touches 32 bytes gets short ones for its numbers too. |
| Copying unchanged segments or columns | Not built. A burst touches nearly every segment, and a segment's columns share one stream. |
| Reusing the earlier coding's choices | Not built. The search for grids and favourites is under a sixth of the time. |
| Vectors along the rows of one page | Rejected on paper. Each row's context needs the symbol of the row above. |
| Trying both orders of rows for every reordered page | Now only if a record changed its slot. |

## What is left

- Text is no quicker: 0.3 ms for a descriptive page, 1.1 for `brief` and 2.3 for `registry`. Its time goes on a greedy search that is
  different in each lane, and no function has a fifth of it on `registry`.
- Segments of about 100 rows with many columns pass the limit on scratch memory and get 16 lanes, which takes twice as long.

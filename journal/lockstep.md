# Decoding pages in lockstep

## The problem

Once a market fits, a first read waits only for the processor, and a profile gave up to 44% of it to keys and rows. One segment is one
chain of dependent loads, from a trait through the tree and the table to the next trait, so the processor mostly waited. The aim is 500
whole records in 15 ms and 500 prices in 4 ms, with everything else that a read does.

Times here are milliseconds of one thread for 500 random rows or keys, just after 48 MB has been swept through the caches. They are
medians of 21, on a third of each full-size workload's pages. The machine was an 8-core AMD EPYC virtual machine at 2.6 GHz on a shared
host. The same program varied by 40% between runs, so both runs are given where there were two.

## The roofline

| Bound, by estimate | For `wide`'s 500 whole records |
|---|---|
| Memory: 2,000 segments of 0.6 MB in all, prefetched | 0.1 ms |
| Instructions: about 50 for a symbol in a full vector, at 3 a cycle, is 6.4 ns. There are about 570,000 symbols. | 3.6 ms |
| Latency, if one segment is decoded at a time: about 100 cycles a symbol | 22 ms |

About half of the 50 look up the symbol in its leaf's table, which differs by lane and stays scalar.

We reach 8.0 to 9.5 ms, or 2.2 to 2.6 times the bound. A number takes 14 to 19 ns. Text is further off: lanes spell their cells in
different ways, so a step often has few lanes at work, and each part is copied by scalar code.

## What each change gains

| Change | Gain |
|---|---|
| 64 lanes, and cells coded row by row (3d168da) | The table below |
| Finding a table's entry without a branch, then mending the few misses; one block for each table | Not timed apart. Models take 5 to 15% less memory. |
| Prefetching the next segments | Fetching words fell from 27% of the profile of ticking numbers to 15% |
| Adding to eight digits at once | It was 20% of the profile of `wide`'s keys |
| Two words in each fetch, masks by one instruction, scratch that is not cleared (7927837), timed together with finding 16 token boundaries at once | 10 to 25% on text, and within the noise on numbers |
| Shorter segments where the cache has room (53dff70) | `market`: from about 20 ms to 10, for 0.67 bytes a record |
| Each lane's own predictor, without AVX-512 (523bc2c) | `market`'s ticking group under AVX2: 17 to 12 ms in one pair of runs |
| The recoder decodes 16 pages at once | A page of ticking numbers: `market` 234 to 125 µs, `wide` 102 to 65. A page of keys gains nothing. |
| A key index without branches (aa85e0a) | Not timed |

With the same segments and the same bytes, in alternating runs:

| | 0.2.0: keys and prices | Lockstep | 0.2.0: whole records | Lockstep |
|---|---|---|---|---|
| `wide` | 5.8, 6.1 | 2.1, 1.5 | 23.4, 25.7 | 8.0, 9.5 |
| `market` | 6.8, 5.2 | 3.5, 4.2 | 53.8, 39.9 | 20.2, 19.6 |
| `market`, with shorter segments | | 3.0, 2.8 | | 10.5, 9.8 |
| `registry` | 4.0, 3.4 | 2.2, 1.4 | 19.7, 25.0 | 10.7, 7.3 |
| `brief` | 3.1, 2.7 | 1.4, 2.0 | 16.5, 14.0 | 5.5, 6.8 |

| Whole records, one run each | One lane | 64 lanes, SSE2 | AVX2 | AVX-512 |
|---|---|---|---|---|
| `wide` | 23.5 | 15.2 | 14.4 | 8.0 |
| `market`, with shorter segments | | 13.2 | 13.5 | 10.5 |

The real files, on a busy machine and with the long segments, went from 38 ms to 12 (NSE), 23 to 11 (Upstox), 12 to 3 (Nasdaq) and 67 to
7 (SPX). They have so few pages that rows often share a segment, which the old figures do not allow for.

## The options

| Option | Outcome |
|---|---|
| Highway | Not used. Debian's 1.0.3 lacks a count of leading zeros, which every trait of a number needs, and it would be one more library to ship. |
| **Plain loops, compiled for each set of instructions** | Kept. The same source with one lane is the plain decoder, and the encoders share its cursors. |
| A scalar decoder beside the vector one | Not kept, so that the logic is written once. The price is below. |
| 16 lanes for one page of three or four segments | Up to 1.4 times slower than one lane. It now takes nine segments to use them. |
| 32-bit states, for twice the lanes in a vector | Rejected on paper: with 15-bit probabilities they waste bytes, and the scalar look-up would remain. |

The price of one decoder is that a single page of short values decodes 1 to 2.3 times as slowly as in 0.2.0, and `brief`'s very regular keys 2.8 times.
One key takes 5 to 8 µs against 3 to 6. Its profile is flat: each stage stores what the old decoder held in registers. So scans and
the recoder decode many pages in one call. Encoding is no slower.

The loops rely on the compiler. `-fopt-info-vec` shows which have become vectors. Two faults were silent: a load inside `?:` kept a loop
scalar, and GCC dropped the call to a function that only prefetched.

## Segment lengths

| Bytes a record, and ms | As trained | Half as long | A third as long |
|---|---|---|---|
| `market`, keys | 0.58, 2.4 | **0.68, 1.9** | 0.77, 1.8 |
| First group | 1.98, 1.1 | **2.11, 0.7** | 2.27, 0.7 |
| Ticking | 16.84, 8.2 | 16.93, 4.6 | **17.02, 4.0** |
| Descriptive | 5.27, 8.5 | 5.38, 5.8 | **5.53, 2.7** |
| `wide`, all groups | **27.28, 8.0** | 27.54, 5.2 | 27.85, 3.9 |

No one price for a byte suits both. `wide` has under 1 MB to spare, and `market` has several. So the broadcaster shortens segments only if
the pages take at most 80% of the terminals' cache. We first meant to use the schedule's own figure for the room that is left. But that
falls in every burst, and would have changed the models each time. The cost is air: `market`'s keys and prices take 9% more, and so
come that much later after power-on.

## What is left

- Keys gain least, 1.3 to 2 times on `wide` and `market`, and nothing in some runs. A search spells three or four first rows from nothing,
  letter by letter. An index of first rows in each page would save perhaps a quarter, and was not built.
- No bytes were saved. By its generator, `wide` has about 0.6 bytes a record left to gain, and half of that is the starts of segments.
- Encoding is scalar. A fifth of it, for numbers, is the binary search for a symbol's share. A direct table would add 30% to the models' memory.

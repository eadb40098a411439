# A quick first valuation

## The problem

In a crowd on the valued `brief`, a new total of 500 lines took 24 to 32 ms at the median and 77 to 108 at p99. The target is 10 ms at p99.

Figures here are single runs of 60 to 100 valuations at full size, by a program attached to the terminal. Three cores also ran the server and the publisher, on a busy Xeon virtual machine
whose speed moved by a third from minute to minute. They were not alternated. Profiles copied stacks, which adds about a fifth. The crowd was not run again.

## The limit

A valuation waits for neither the air nor the disk, and sending its records between two processes takes 0.2 ms. The rest is computing, with cold processor caches.

| Processor time, ms | Limit | How it is counted | Before | After |
|---|---|---|---|---|
| Keys from their pages | 1 | Three first rows and half a segment for each key, at 6.4 ns a symbol ([lockstep](lockstep.md)) | 2.5 | 2.2 |
| Prices and names from theirs | 1 | The same, with short segments | 4.4 | 3.9, before the shorter segments |
| Finding their changes in the rings | 0.3 | 280,000 ids of prices and 200,000 of names, at half a nanosecond | 7.5 | 1.5 |
| The file, its checks, the sums and the JSON | 0.5 | By estimate: a microsecond for each line | 5.1 | 3.8 |

We had blamed the file's strings. The largest part was the other section's ring. It holds a whole cycle of reports, 2,500 of them with 1.25 million ids, and a read of names looked into every one for about 30 edits.

## What each change gains

| Change | By itself |
|---|---|
| **Notes of the records that change in valued groups**, made as each report comes | With the next, the search of the rings fell from 7.5 ms to 1.5. It takes four bytes for each such change, up to a 64th of the cache, and nothing on a feed without rules. Its time at reception was not measured apart. |
| **Ids decoded sixteen at a time**, with AVX-512 VBMI2 | In three alternated loops over lists of 500, on saturated cores, an id took 2.5, 2.2 and 1.9 ns, against 5.8, 5.6 and 5.2. It serves every read, watch and cut. Other processors keep the scalar loop. |
| **Segments a third as long for valued groups**, also in a full cache | A read of prices and names fell from 5.2 ms to 4.4. By arithmetic it costs about 0.2 bytes a record. |
| Shipped layouts are parsed only if the file has one of their headers. Quotes are found in the file's order, and JSON is gathered on the stack. | The caller's thread fell from 5.1 ms to 3.8. A process's first valuation takes 3.5 to 4.9. |
| Near matches are read by themselves, and the file is read again only if one is listed. | With one unknown symbol, 31 ms fell to 11. |
| **A valuation whose names are not cached reads its numbers alone.** It used to track its records, and then open two watches. | At 20% loss, soon after power-on, the median fell from 32 to 37 ms to 9 to 10. The later terminal had been on for longer, and may have had more of the names. |
| The read that adds the rates is given the keys' places, and tracks nothing. | Not timed. |
| An attached watch that must wait looks again after 4 ms, and no longer after 100. | Not timed. A trace showed a valuation that met a lost report at 16 ms and ended at 122. |

| Wall time, ms: half, 90%, 99% | Before | After |
|---|---|---|
| `brief`, the library | 13.5, 16.5, 21.7 | 9.3, 11.9, 14.9, and in another run 9.7, 14.2, 18.7 |
| The same with an unknown symbol | 30.9, 37.2, 41.6 | 10.6, 14.9, 17.7 |
| The same at 20% loss, gaps included, on a feed that declares less | 37, 133, 233 | 9.4, 228, 448, and 10.1, 16.3, 335 |
| Through the daemon's HTTP: half, 90%, worst of 40 | | 10.4, 14.8, 19.7 |
| The whole of `kestrel value`, the same | | 27, 35, 36 |
| `kestrel --version`, the same | | 10.7, 11.9, 16.0 |
| `market`, the library | | 11.3, 13.5, 15.9, and 12.6, 25.2, 32.2 |

The last at 20% loss were last because a report was missing, in the one that was traced. Elsewhere they met a new version, or waited for a core.

One pair of runs of the grid points to gaps too: `brief/steady/loss-20 --valuations --design-loss 0.01 --scale 0.1 --seconds 30 --reads 500 --terminals 2 --snapshots 0`.
Reads of watched records waited 1.06 s at p99 with no processor time charged, and 1.09 s with it, among 1,219 gaps. It shows nothing of first valuations, which at that scale and loss often never ended.
Each p99 in the table is about the worst of under a hundred calls, so the rise from 233 may be chance. The two builds were not run alternately.

One run of `interface_runs.py` on `market` followed the last change. These are medians and the worst of 30, or of five, in ms. First reads gained nothing that shows.

| Through the daemon | 1 | 500 | 50,000 |
|---|---|---|---|
| Redis | 0.17, 0.28 | 2.4, 2.7 | 201, 207 |
| Prices in C++ | 0.41, 1.1 | 3.5, 6.6 | 204, 266 |
| Whole records in C++ | 1.1, 3.7 | 11.8, 14.9 | 945, 1,245 |
| A new valuation in C++ | 1.0, 4.3 | 11.2, 28.6 | 2,055, 4,378 |
| The whole of `kestrel value` | 14.7, 17.7 | 29.6, 35.2 | |
| A watch in Python, using five records | 0.20, 0.31 | 0.22, 0.30 | 0.55, 1.2 |

## What was not built

| Option | Why not |
|---|---|
| An index of every edit in the other ring | It needs 2.5 MB, and still leads to six times as many reports as change a name. |
| A lossy filter for each run of reports | With 500 keys, it needs about as many bits for each edit as an exact index. |
| A short cut for files of two columns | It would be a second copy of the checks and doubts. |
| Asking for all likely rates in the first read | A total that needs none would then depend on the rates' channel and publisher. |
| Gathers in the pages' decoder | Its scalar loop has 28 instructions for each symbol, and is a fifth of a read. Five gathers for sixteen lanes would save under half of that, by arithmetic, and they are slow on AMD. |
| Guessing a key's segment from its page's range | It helps only keys that are evenly spread. |

## What now stands in the way

The pages' entropy decoder is about 60% of the terminal's time for 500 named prices, for 50,000 prices and for whole records. Only shorter segments or more cores make that quicker.
Of 50,000 new prices, about 50 ms are on one thread: sorting the keys, writing the table and sending it. One new price takes 0.3 to 0.4 ms, of which 0.11 is the cache's.
The file's 3.8 ms are flat, and follow the memory that is touched. A line takes about 3 KB, and 6 if it raises a question.
The daemon now counts that, so it admits one valuation of 100,000 lines at a time, where seven took it past 3.5 GB.

# The cache as the log of rows

## The problem

A thousand terminals of `wide` took 2.7% of a core each on 32 cores, and their reads queued ([where the time goes](where-the-time-goes.md)). The aims were 1.5% where the
market fits, 2.5% beyond the cache, and 80 MB. **None of the three is met.** A terminal of 0.6.0 copied each page into a row, a frame and the arena. It ran every short sum
in case of a loss, and wrote rows again from its pages for a long one.

## How it was measured

Real air from three servers was recorded once, and played on multicast in batches of 5 ms to the bench's own terminals, old and new side by side, with the same reads and weather.
They shared three cores of a busy Sapphire Rapids virtual machine, and some runs shared them with a compiler, so compare only within a row.
Shares are of one core, from 35 to 85 s, or 55 to 97 s on `memo`. The error of a mean is about 0.05 on `wide`, and 0.2 elsewhere. Each row is one run of five to eight terminals of each kind.

| Step | Market | Before | After | Peak MB, before and after |
|---|---|---|---|---|
| Long sums of reports go unread; one decoding thread on busy cores | `wide` | 2.24% | 2.08% | 82.7, 82.7 |
| | `registry` | 4.31% | 4.47% | 86.1, 85.5 |
| Those, and a timer for steady versions, in two terminals that wait for each | `wide` | 3.87%, 180 turns a second | 3.43%, 132 | 84.0, 83.4 |
| Those, the log, and no recoding beyond the cache | `wide` | 2.35% | 2.22% | 83.5, 81.5 |
| | `registry` | 4.08% | 3.90% | 85.4, 83.6 |
| All, with clean vector registers, and the other work of this release so far | `wide` | 2.10% | **1.92%** | 83.1, 83.3 |
| | `memo`, with thin sums | 3.25% | **2.81%** | 86.6, 86.0 |

"Before" is always the terminal from before the first step. So the log by itself gained nothing that these runs can show on `wide`. The profile has it take 0.12 from sums and 0.08 from storing.

## Where the time goes

| % of a core | `wide` before | `wide` after | `memo` after | The limit |
|---|---|---|---|---|
| SHA-256 | 0.34 | 0.34 | 0.41 | 0.33: about 2,500 packets a second at the 1.3 µs that OpenSSL takes here |
| Signatures | 0.10 | 0.12 | 0.16 | 0.08, in the study |
| The kernel | 0.18 | 0.19 | 0.22 | 0.10, in the study |
| Sums | 0.19 | 0.07 | 0.25 | |
| Manifests, rows, storing, copies and CRCs | 0.54 | 0.43 | 0.62 | |
| The allocator | 0.13 | 0.13 | 0.23 | |
| Reports, cuts and reads | 0.39 | 0.44 | 0.62 | |
| Waking, the bench's own part (0.06) and the rest | 0.21 | 0.20 | 0.30 | |

The first column is an earlier run's profile, scaled to 2.10%. A terminal only computes or sleeps: it sends nothing, and its disk takes only the floor. Waits in a crowd were not measured here.

## The design

- `ChunkPool` holds equal chunks. One stays while it is pinned or a page claims bytes in it.
- `RowLog` writes each row where it aired, and opens a chunk only when a row of it comes, so a fade takes no memory. It offers each frame in place, and the arena claims the page there.
- A chunk is pinned while it has unspent bytes, or rows that a short sum may take. A sum is worked out only if it meets a hole. A row whose chunk has gone is one more unknown.
- `page_loans` and `bulk_rows` are gone.

**`running_sums` stays.** No cache keeps the loose stream, whose window is tens of MB while a group airs as rows. A snapshot has the cache refuse pages, and a small cache evicts them within the window.
The decoder still probes for that, and then runs the sums as before. Its pins last until the running sums have taken over. The loose stream has chunks of 1 KB, so that a hole pins little.

## Loss

These are seconds for whole records, median and p99, on the grid at scale 0.25 with 500 reads and one seed. "Before" is the main line just before the log, and "after" also has the index of reports. No answer was wrong.

| | Before | After |
|---|---|---|
| `wide`, mostly bursts | 0, 0 | 0, 0 |
| `wide`, bursts of 200 ms | 0, 21.5 | 0, 22.1 |
| `wide`, 10% loss | 0, 22.3 | 0, 1.2 |
| `registry`, mostly bursts | 9.0, 10.0 | **9.3, 10.7** |
| `registry`, bursts of 200 ms | 9.1, 20.8 | **9.5, 22.2** |
| `registry`, 10% loss | 9.5, 10.9 | **9.9, 11.5** |
| Both at 20% loss | never | never |
| `market`, a burst of updates and fades of 500 ms | 0, 0.275 | 0, 0.275 |

`registry` waits 3 to 7% longer. Recoding again gave back 0.1 s of the median. The rest is probably memory: frames' headings and padding now stay beside their pages.

## What failed, and wrong guesses

| Idea or fault | Outcome |
|---|---|
| The same bound on solving as before | The first class of a burst to be solved opens the chunks of all the others. A terminal gave up a loss of 1,500 rows that it could have mended, and p99 went from 21 to 36 s. The bound now allows for holes. |
| Compacting any chunk that is a sixteenth empty | Small pages and padding made most of the quick stream count as waste, and up to a tenth of its window went. Within the window it now takes a quarter. |
| Lists that shrink only when the pool is empty | A stream always pins a chunk, so 28 KB stayed, and a watch in a cache of 1 MB lost its reserve. The lowest index now goes first. |
| Skipping the loose stream in a whole cache | Not built. It is 2.6% of `wide`'s air, and a terminal would miss a new model and the old values for a snapshot by time. A whole cache only stops running that stream's long sums. |
| A ring of vouchers | Not built. A run on its way is indexed directly instead, and the look-up takes under 0.01%. |
| Hashing two or four rows in turns through OpenSSL | 1.11 and 1.09 µs a row, against 1.30. That is 0.05% of a core, and needs rows to wait for each other. |
| Huge pages for the whole heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 2.08% became 2.02%, and 1.92% became 1.85%. A library cannot set it, and the pool still takes its chunks from the allocator. |
| That the CRC was cheap | ISA-L 2.30 leaves the upper halves of the vector registers in use. A packet's CRC took 0.25 µs, and takes 0.04 once they are cleared. |

An encrypted feed's terminal no longer deciphers the sums that it has no use for. On encrypted `wide` at scale 0.25, with eight terminals, the whole of this work and the new air took 2.2% to 1.7%.
`consolidated` was not measured.

## Recovery from a stall

That same pair of runs recovered worse from a pause of 6 s. Whole records came back in 6.6 s at the median of seven reads, against 0.7 s, and four first reads waited 16 s against 0.1.
The old terminal on the new air took 0.3 s, and at most 0.7. The new terminal on the old air took 1.1 s, and at most 8.3.

**The cause is older than the log.** That market is just beyond its cache of 16 MB, so a terminal always lacks the pages that air soonest. In the pause its socket keeps the oldest pages and drops the last 0.5 MB or so.
The backlog makes the cache whole. The terminal then evicted the pages after the last that it had heard, which were the very ones that had been dropped. They came by repair after several seconds, or else a turn later.
The old terminal did the same. The log leaves about 170 of 9,616 pages out where the old terminal left 80, which gives a read more chances to need one.

Now a terminal that has not run for a second reckons how far the disk has turned since its backlog's last page, and evicts from 0.3 s beyond that. It stops when a page comes that arrived after the stall.
In simulated time, with 3 s of pages dropped, a read of 500 records fell from 22.5 s to 0.7 (`stall_test.cpp`).

These are all the runs on encrypted `wide` at scale 0.25, in seconds. Each has eight terminals on the new air, and seven to ten reads after a gap. They shared three cores with compilers and with each other,
and all but one of the first seven wrote a trace. No answer was wrong.

| Terminal | Whole records after a gap, median and longest | The longest of four first reads |
|---|---|---|
| Before the log | 0.3, 0.5; 0.8, 1.0; 0.3, 0.8 | 21.7; 29.8; 2.1 |
| With the log | 1.1, 5.3; 1.5, 4.5; 0.1, 1.0; 0.3, 1.1 | 1.8; 16.8; 16.1; 24.8 |
| Reckoning even before the backlog is taken, which evicts pages that it will not bring | 2.0, 2.1; 0.2, 1.5 | 2.4; 2.0 |
| **Reckoning from the backlog** | 0.4, 0.8; 1.4, 2.2; 1.5, 2.3 | 2.0; 2.0; 2.4 |

So the long waits have gone from these runs, but **the usual wait after a gap can still be a second or so longer than before the log**. The pages that the log leaves out probably account for that.

The traces showed two more things, which are not mended.

- One stall counts as a shortage of time for up to 2.4 s, in which long sums go unused. Old and new terminals alike mended only a part of the dropped rows.
- Two of 48 terminals, one old and one new, lost their whole backlog of pages. That made the wait of 24.8 s, and perhaps that of 21.7. The bench's weather can hand over a delayed page among the reports,
  and a late terminal then takes the two for one buffer and drops its pages. That is the probable cause, from reading the code.

## A second pass

The method is the same, but with live servers on the terminals' three cores. Each row is one run of 6 to 12 terminals of each kind, side by side with the same reads and weather, and a mean's error is about 0.07.
No crowd of 1,000 was run, so the waits in one were not measured. **The aim for `wide` is still missed, and `memo` is near its aim only outside a crowd.**

| Change | Market | Before | After | Verdict |
|---|---|---|---|---|
| Buffers are sized once, the search for a hole has a short cut, and the cutter weighs the ring once | `memo` | 2.85% | 2.80% | Kept, though within the error |
| A report is cut again after half of the ring has arrived, not a sixth | `memo` | 2.80% | 2.78% | Too little |
| It is cut only once | `memo` | 2.80%, rings of 5.5 MB | 2.57%, 5.8 MB | Pages that are kept for a whole turn would hold the rings up. So it is cut again after a whole ring, and only in a section of which no group fits. |
| That and the first row, with the release's other work up to then, such as ids that decode with vectors | `memo` | 2.84%, 87 MB | **2.56%**, 87 MB | |
| Pages with text are recoded side by side | Encrypted `consolidated` at scale 0.05, five of each | 5.0%, of which 1.30 in the pages' codec | 4.8%, and 1.00 | Kept. An earlier run gave 4.9% and 4.7%. |
| Huge pages for the heap, by glibc's tunable | `wide` | 2.09% | 2.11% | So the pool got no memory of its own. It could not share that with watches either. |
| No fast bins in the allocator; a deeper cache for each thread | `wide` | 2.09%, 80 MB | 2.09%, 81 MB; 2.09%, 85 MB | Rejected |

A group of prices with a currency was recoded one page at a time, since one page's text can take 4 MB. The decoder now stops at a limit, and the editor then tries fewer pages.

| % of a core | `wide`, before this pass | `memo` before | `memo` after |
|---|---|---|---|
| SHA-256, whose limit is above | 0.29 | 0.38 | 0.37 |
| Signatures | 0.11 | 0.15 | 0.16 |
| The kernel | 0.20 | 0.23 | 0.22 |
| The allocator | 0.15 | 0.28 | 0.24 |
| The reports' codec, for cuts and reads | 0.20 | 0.28 | 0.15 |
| The log of rows, and adding rows | 0.15 | 0.38 | 0.33 |
| The pages' codec | 0.10 | 0.09 | 0.10 |
| The bench's own code | 0.04 | 0.05 | 0.06 |
| The rest | 0.56 | 0.95 | 0.87 |

A waiting read decodes each page as it comes, which takes 0.06% on `memo`. So keeping its pages and decoding them once was not built. Deciphering took 0.04% of the 3.9% on the small `consolidated`, and recoding over a quarter.

We also had one stall count as no shortage of time, in the commit "Take one stall for no shortage of time", which the next removes. Twenty terminals of encrypted `wide` at scale 0.25 paused for 6 s, three times.
Whole records came back in 0.53, 0.61 and 0.37 s at the median without it, and in 0.24, 0.90 and 1.85 s with it.

## What stands in the way

The profile is flat: apart from the hash and the signatures, no function has over 0.07% on `wide`. The next steps are these.

1. A library that hashes 16 rows at once, such as Intel's IPsec library, might save 0.2%.
2. Reads take about 0.35%. In the study, most of the bench's were probes after gaps that 1% loss opens.
3. Chunks in huge pages that the ring of reports shares would save 0.07%, and a little of the allocator's time.
4. A later air could put unchanged pages and long sums in groups that a whole cache leaves. The study puts those at two fifths of `wide`'s packets.

About 9 MB of the resident memory is the program and its libraries, which all terminals of a machine share.

# A terminal's processor time and memory, and floods of reports

This supersedes "What is left" in [price-stall.md](price-stall.md), and the recoding of prices in the receiver in [ring-cuts.md](ring-cuts.md).
Every figure is from a virtual machine with two to six times as many busy threads as cores, so trust only the ratios.

## Where the time goes

A terminal among 60 on `wide` took 2.6% of a core at 726ce950. No function of it stood out.

| Share | Work |
|---|---|
| 47% | Pages' packets. Hashing, running sums, manifests and storing the pages took about 7% each. |
| 17% | Cuts, half of it in coding the ids again |
| 13% | Reads |
| The rest | Reports, the kernel's copies and the bench's weather |

One that waits for each version spends about half of its time on being woken, twice for each version, and on what it does cold each time.

| Change | Gain by itself |
|---|---|
| A cut keeps the list's code, and copies its ids as bits. | The longest housekeeping on `wide` fell from 3.5 and 4.2 ms to 2.5 and 2.6. |
| Rows are added without masks. A sum is judged by its stream's holes, and not by its rows. | The kernel for sums fell by about a third in a profile. The holes were not timed alone. |
| A snapshot's read that still lacks pages is rewound twice a second, and looks at old values only if it awaits some. | That was 15% of a real terminal's profile on `registry`. Simulated air showed no gain. |
| A caller's drain leaves housekeeping to the receiver. | Not timed alone. It takes those 2.5 ms out of some reads. |
| Prices are recoded on a thread that waits for no idle core. | In 11 MB at 200,000 updates a second, the longest drain fell from 170 ms to 3. The recoder for idle cores then runs too, for a further 15% of a core. We do not know why. |
| Edits wait in packed logs, so few pages are decoded at once. A batch that waits is given the ring afresh. | The heap at ten times the rate fell from 81 MB to 75. |
| Sockets share one receive buffer. | 1 MB for each channel, by arithmetic |
| Channels' shares have no margin for the later groups, and a channel weighs recoding against what all of them lack. The encoder may take 4 MB, for 64 lanes. | Not measured at full size |

The core alone played recorded air with one watch and four drains a second, three times in turn. These are percentages of a core.

| | 726ce950 | After |
|---|---|---|
| `wide` | 1.15, 1.39, 0.94 | 1.01, 1.08, 0.86 |
| `registry` | 1.91, 1.52, 1.43 | 1.68, 1.12, 1.52 |

**That is a tenth or so, and real processes are still far from 1%.** One that waits for each version of `wide` took 3.4% and 82 MB, against 3.8% and 85 MB.

Nor is a crowd any cheaper than in 0.4.0. These are single runs of 100 terminals on `wide`, on five cores with the servers, through a killed broadcaster. Neither broke a promise.

| | Share of a core | Peak memory | Gaps | New prices, p99 | New whole records, p99 |
|---|---|---|---|---|---|
| 0.4.0 | 2.0% | 94 MB | 196 | 0.28 s | 0.43 s |
| After | 2.2% | 89 MB | 514 | 0.22 s | 0.38 s |

## A second pass: a fifth less on `wide`

The aim was half of 0.4.0's cost, and it was missed. With 45 terminals at full size, one that does not wait for versions took 2.21% of a core in 0.4.0
and 2.27% at 1436bd79, in separate runs. Short versions were not the cause, since `wide` has no room for them and airs 40 a second.

| Share at 1436bd79 | Work |
|---|---|
| 18% | Hashes and signatures. One row's hash takes 0.89 µs. |
| 14% | Reads |
| 11% | Parsing and storing pages |
| 8% | Running sums. Adding a row takes under 25 ns while it is in the processor's cache, and about 100 in a terminal. |
| 8% | Receiving from the kernel |
| 7% | Copying and checking rows, and finding their frames |
| 5%, 4%, 3%, 2% | Cuts, following manifests, the bench's weather, and saving the floor |

Hashes, signatures, the kernel and reads come to 0.9% of a core, so no terminal that hears every page can go much below 1%.

The core alone played recorded air, with the variants sharing one core. These are percentages of a core, each the mean of five seeds of loss.

| Change | Before, after |
|---|---|
| Rows and vouchers are found without a search, and a page is parsed once. | 1.120, 1.108 |
| The reports' long sums are dropped unread while nothing is missing. They were copied behind the reports that waited for a signature. | 1.108, 1.061 |
| The arena reuses chunks, and fetches their room ahead. | 1.061, 1.027 |
| A group that no report in the ring touches keeps its pages in place. A whole cache runs no long sums of the loose stream, and probes nothing. These were not timed apart. | 1.064, 0.938, in another run |

Those long sums were a third of all running sums. They still run while a page is lacking, a snapshot is open, or old values have lately aired.
So the price is that a feed's first old values in a while may be lost to a fade, which aborts a snapshot that needs them.

Real processes of both programs then ran side by side in one bench, 6 to 12 of each kind, once. The machine was overloaded, so those that wait for versions woke less often than they would.

| % of a core: 1436bd79, after | Not waiting for versions | Waiting for each |
|---|---|---|
| `wide` | 1.76, **1.40** | 2.38, 2.08 |
| `brief` | 3.28, 3.02 | 3.36, 3.20 |
| `registry` | 2.90, 2.92 | 3.75, 3.78 |

Two further changes are in those figures, and were not timed alone. A read hurries pages only in its first second and when under 3 s are expected to remain.
The live code looks for strands five times less often while no symbol has come.

**`registry` gained nothing.** Its time goes on opening tracked reads, cuts (11%) and decoding text pages one at a time (6%).
A tracked key that is absent has every listing in the ring decoded, where an untracked one filters them by page. That is the next thing to try.

| Idea | Outcome |
|---|---|
| jemalloc in place of the C library's allocator | 1.76% against 1.73, and 109 MB against 80 |
| Huge pages for the heap, again | 1.80% against 1.73 |
| Waiting on the socket first, and resting only if that ends too soon | 235 turns on a core each second and not 325, for 4.06% against 4.13. It was kept. |
| Hearing only every other turn of the pages while the cache is whole | Not built. By arithmetic the rings need 1.8 to 3.6 MB more, and `wide` has 1.7 to spare. It would suit smaller markets, but every read would scan a longer ring. |

A terminal that waits for each version takes about four turns for it, since its packets come over several milliseconds. On less busy cores that made 4.1% against 1.6.
A thousand terminals were not run again in this pass.

## Why there are more gaps

On `brief` they come from the weather, which by arithmetic has about 40 bursts in 155 s. Ten terminals had 180 gaps in 0.4.0, and 200 now on an encrypted feed.

On `wide` we traced 16 terminals for 45 s. They had 22 gaps, half of which closed within 4 ms and all within 23 ms.
A section there usually has two to four rows and one short sum, so two losses among them outrun that sum. 0.4.0 kept such small reports in one block, with more parity.
Long sums cannot always prevent the gap, since they travel with the pages and are drained later. Four gaps were closed by packets that had arrived before they opened.
A second short sum for each section would take 2.4% of the air, to save under 0.02% of the time, so we left it.
0.4.0 also had 22 gaps in the same run, but those were not traced, and the machine was overloaded.

## In the live code

A profile of ten terminals on an encrypted `brief` was flat too. The shares overlap.

| Share | Work |
|---|---|
| 24% | Bulk packets, with 7% for hashing and 5% for running sums |
| 15% | The allocator. Much of that is its search among large holes, whose source we did not find. |
| 13% | Evicting symbols, and patching the strands' shares |
| 9% | Looking for strands to solve, and solving them |
| 5% | Deciphering, with 1% for frames of keys. That is about 0.2% of a core. |

Two changes showed no gain, and were dropped. These are single runs of 24 terminals, with one first read in four pinned, beside a load that kept changing.

| | Share of a core | Peak memory | Longest of 47 snapshots |
|---|---|---|---|
| Unchanged | 4.1% | 99 MB | 110 s |
| A strand's shares in equal pieces, and one pass over the strands at each look | 4.3% | 99 MB | 92 s |
| Also 64 symbols in each block of the queue, not 8 | 5.0% | 98 MB | 88 s |

Every snapshot ended, since updates went on for 150 s after the last was asked. With 70 s, a late one can be cut off in its second step.
Making the keystream by ECB, to spare OpenSSL's setting up for each packet, took 243 ns against 275 in a small benchmark. It was not built.

## Floods

At a sustained tenfold rate, a snapshot's reports evict pages. The next snapshot waits for those pages, and holds its own reports meanwhile.
That runs away once reports come faster than pages air. A fixed cap would end the snapshots that now live through a burst.

So reports fill a bucket that leaks a third of the cache in each cycle. Past half a cache it is a flood, and in a market that fits, a full cache then keeps
no report for a snapshot that it would not keep for repair. A read that is already waiting follows the reports as they pass, and finishes.

These are single runs in simulated time, on 1.2 million records at 200,000 updates a second. Each second had a read of prices, one of whole records and a pin, beside one whole scan after another.

| | Whole records: median, longest | Prices, longest | Whole scans |
|---|---|---|---|
| No such rule | 18 s, 29 s | 14 ms | None finished |
| A leak of a whole cache, which noticed the flood after 100 s | 18 s, 29 s | 15 ms | None finished |
| A leak of a third | **26 ms, 31 ms** | 8 ms | None finished |

On `sustained` itself, pins now leave 30 MB of pages where they left 6. Whole records still wait over 20 s there, with or without pins, since the repair windows take half of the cache.

## What failed

| Idea | Outcome |
|---|---|
| Laying cut reports in equal chunks, against 8 MB of holes in the heap (ec0148a6) | The heap grew from 74 MB to 77. Small allocations nibble any chunk that is freed. Making the streams' chunks equal too gave 75. |
| Resting the receiver for three quarters of the interval after each version (9b022f5d) | It slept 230 times a second and not 260, for no less time. Versions on demand were seen 8 ms later. A whole interval gave 170, and about 7% less time. |
| Fetching the next row's running sums ahead | The time only moved into the fetch. |
| Huge pages for the heap | No gain, for reception or for reads |

## Not built

- A stream of still pages. By the profile it could save a quarter at most. A terminal cannot skip single rows, since sums need them all.
- Slices for compaction, `suspect_before` and `narrow_keys`. All of one drain's housekeeping took at most 2.8 ms on `wide` with a fade, and 14 ms in the flood above.
- A pool of chunks outside the heap. Holes take the heap to 81 MB in that flood, so it is the next thing to try for memory.
- A plain index of keys. Finding keys is 60% of a first read of prices, which takes 3.0 ms on one cold thread and 4.0 at p99.
- A least cache, and reads that reserve all their memory.

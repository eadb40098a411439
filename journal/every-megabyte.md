# Where a terminal's 64 MB go on `memo`

## The problem

A first read of whole records waits for the part of the market that the cache lacks. On `memo` the flat disk airs 2.84 MB a second, so each megabyte that is not a page costs 0.35 s.
We asked how much of the wait the terminal could win back by itself.

## The account

The shipped broadcaster played `memo` at full size in simulated time, with a new feed's declared link, before this release's changes to the air's shares. One terminal's core heard it with 1% loss, four fifths of it in bursts of 30 ms.
It had one watch, and read 500 new whole records every 10 s. These are its own counts at 120 s, in a turn of 64.3 s. No line but the reads' and the receiver's moved by 0.1 MB between samples, apart from the pages that make room for them.

| What | MB | Seconds of the wait | Why it is there |
|---|---|---|---|
| Pages of whole records | 50.12 | | They are 2,660 of 9,616. |
| Keys and prices | 5.33 | 1.9 | Valuations come first. |
| The other section's repair window, of 6.6 s | 3.39 | 1.2 | Each long sum takes rows from all of it. |
| Its older reports, cut | 1.34 | 0.5 | They bring the cached pages up to date. |
| The first section's window, of 17 s | 1.24 | 0.4 | It mends prices after a fade, and is their log too. |
| Headings of frames, and the chunks' own lists | 0.79 | 0.3 | Pages stay in the rows that they aired in, which the sums need. |
| Tables of pages | 0.77 | 0.3 | Each page or slice takes 16 bytes. |
| The receiver: sums of the stream that is not cached, the rows' checks, and holes | 0.71 | 0.25 | It grew by 0.3 MB while a burst was mended. |
| The index of keys | 0.16 | 0.05 | |
| The rings' entries, the models and the watch | 0.12 | 0.04 | Open reads added up to 0.45 MB. |
| Unused | 0.03 | 0.01 | |

The four reads took 46.3 to 46.5 s. The pages that the cache lacked air in 46.5 s, so no read waited for anything else, and none lost what it had collected.

## What could become pages

**None of these was built.** The gains are by arithmetic.

| Option | Gain | Why not |
|---|---|---|
| Cut the older reports six times as often | 0.4 MB, or 0.15 s | Exact cuts would leave 0.5 MB, and whole chunks of 32 edits 0.9. It takes processor time, which is what a crowd of terminals lacks. |
| Copy pages out of their rows once those have left the sums' window | 0.25 MB, or 0.1 s | It would copy every page once more. |
| Add up the reports' sums as their rows pass, and keep no window | Up to 2 MB | Cached pages still need their part of those reports, and every row would be added to many sums. |
| Halve the other section's window | About 1.2 MB, or 0.4 s | The servers choose it, and it halves the fade that a watch of whole records survives. |
| Code the cached pages afresh | About 1%, or 0.2 s | They take 182 MB where their letters and times hold 180. |

## What stands in the way

Pages have 87% of the cache. If all the rest were free, the wait would fall by 3 s, to 43.4 s. So 42 s and 37 s can come only from the flat disk's share of the air.
On a feed that declares bursts of 150 ms, the other section's window is 16 s and takes 8.4 MB, and the pages of whole records have 46.3 MB.

# What a terminal's processor time goes on

This is 0.1.0's cache. [report-ring.md](report-ring.md) has what replaced it.

A terminal should take 2% of a core, so that 1,000 fit on 32 cores. It took 6.3%, and 1,000 collapsed. Half of the profile was
one thing: appending each change to its own page's log.

All figures are shares of one core for each terminal, from 190 real processes on 16 cores of an AMD EPYC virtual machine, with
`market` at full size. Other work ran on the other 16 cores. It moved every figure by up to a third, so the profile's rows say
more than the totals. Run alternately on 32 quiet cores, with 20 terminals, 7b550ff took 6.0, 5.8 and 5.7%, and 75037cc took 3.7, 3.7
and 3.9%. A little of that is the bench's own loss model, which stopped calling the heap too. The waits did not move. Memory rose from 78 to 81 MB,
and came back to 79 with the last two changes below.

## Why the appends were so slow

On this machine a load from a cold place takes 540 to 630 ns, or 255 to 320 ns in a huge page. A terminal sleeps between ticks and
shares its core, so every place is cold. Two per cent of a core buys about 35,000 such loads a second, and there are 20,000 updates.
Even `malloc` took microseconds, walking cold free lists. So the aim became to touch memory in sequence, and to call the heap rarely.

| Step | Commit | The receiving thread | The whole process |
|---|---|---|---|
| A heap block for each page's log | 7b550ff | 5.8% | 6.3% |
| Write edits once, in sequence. Sort them to shelves of pages once a second. | fc0e3b8 | 5.0% | 5.7% |
| Wake once for each version. Keep shards in runs. | 8e8be12 | 4.75% | 5.5% |
| Air pages in runs of neighbours | 41c4cfb | 3.8% | 4.7% |
| Decode reports in parts, into memory on the stack. Reuse shards' memory. | 1689d7f | 3.9% on a busier machine, with the heap down from 0.51 to 0.18 | 4.7% |
| Two small loops, and reads that sleep (700 processes on 32 cores) | 34f331d | 3.2% | 3.6% |

The shelves did more than save time. A page arrives about a second after it was coded, and used to be brought forward from a second
copy of the recent reports. Now the unsorted edits are that copy. The page notes its version, and the sorting skips what is older.

## Wrong guesses

- **That pages air in order.** The first shelves gained only 0.8, and tidying them cost 0.6. We had forgotten our own bit-reversed
  turn: each page that aired rewrote a whole shelf, and landed on a cold body. The fix was in the sender. Runs double in length
  with the page number, up to 64. A fixed length would have put half of a small market in one burst, and a length that followed the
  market's size would have moved every page's place whenever that doubled.
- **That the copy into a page was slow because it missed the cache.** GCC 12 compiles `std::ranges::copy` from constant bytes to a
  loop over each byte. It had been near the top of every profile since the first, and we had read it as memory.
- **That huge pages would halve it.** With jemalloc preloaded and asked for huge pages, the thread took 3.76% against 3.8 to 4.0,
  and the process 102 MB against 79. We did not check how many huge pages it got. No allocator of our own was built.
- **That a whole cache could ignore most of the air.** We took the logs for 1 MB, and they are 3.1, with 2.5 MB to spare. So on
  `market` in 64 MB a terminal passes over only one bulk block in forty. Replaying one recording, the core took 1.68% in 64 MB and
  1.42 to 1.55% in 96 MB, where it passed over about 40%. Then four seeds of the simulation failed (20049, 20204, 20395 and 20443): on a line that
  lagged, the first news of a missed version was a second chance in a block that was passed over, so the gap was noticed late. The values
  were right, and a mend was found, but a tenth of the time on small markets was not worth a second way of listening. It is in 1689d7f to 75037cc.

## What is left

With 700 processes: signatures and hashing 0.63, decoding reports and writing their edits 0.52, the shelves 0.37, decoding for the
workload's reads 0.5, copying and repairing packets 0.37, the kernel 0.35, the heap 0.26, the bench's own weather and recording
about 0.3, and tracked records 0.12. Nothing is large any more. The same core replaying the same air, alone and warm, takes 1.7%,
so about half of what remains is the price of sharing a core with twenty others. Reaching 2% would take a cheaper signature than one
Ed25519 check for each report, which changes the air's format, and reports that can be sorted to pages without being decoded.

## A terminal that cannot keep up

1,000 processes need about 36 cores and have 29. What happens then is worse than slowness. A terminal drops packets, gives up the
gap, and forgets its decoded records. Windows clear its pages, it decodes every open read again, and meanwhile drops more. Nearly half of its
time went on that decoding. We built a way out and measured it, with 1,000 processes for about 200 s each:

| Design | Commit | Answers | Gaps given up | Kernel drops |
|---|---|---|---|---|
| None | 9cb72eb | 258 | 54,570 | 17 million |
| Decode only the hot rows that are needed. Take less bulk while behind. | 65d2a2c | 401 | 68,335 | 22 million, in 240 s |
| Also ration decoding to one small slice a batch, and let waiting reads sleep | 34f331d | 1,314 | 36,686 | 6 million |

That is of about 20,000 reads, so it saved nothing. Our unproven explanation is the lock: on a full machine each waiting thread that takes
it costs the receiver a whole round of the scheduler. With 700 processes, whole records took 2.9 s at p99 under the rationing, which is
about what it allows. So it was taken out again (75037cc), apart from the hot rows and the sleeping. No run gave a wrong answer.

The first trial also starved the servers, which aired under half the rate: thirty terminals to a core at niceness 10 outweigh a server's
thread three to one. The idle scheduling class cured that, but with 700 processes it left a tenth of the machine idle while
updates were 0.58 s late at p99. The bench now uses niceness 19. We did not compare the two on one run.

## Holes in the heap

At 200,000 updates a second the first shelves took a terminal to 177 MB, against 98 before. We blamed the buffer of recent edits, which
doubled as it grew, and changing that did nothing. A replay showed 63 MB in use and 93 MB free. Each shelf was one block of up to half
a megabyte that grew at every rewrite, and pages nibbled the hole that it left until no shelf fitted. Cut into blocks of 8 KB, the same replay has 17 MB free.

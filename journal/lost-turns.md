# Reads that lost a turn

## The problem

Beyond the cache, a page that stays lost costs a whole turn. With [thin sums](declared-link.md), `memo` had a median of 47 s on real processes but a p99 of 84 to 110 s,
and standing portfolios on the valued `brief` a p99 of 40 s. The grid had shown neither. It had no takeover, and its eight terminals met a tenth of the bursts that a hundred do.

## How it was traced

Each terminal of a real run printed every page frame that it took, with its version and the ring's reach. A frame that others had and one lacked was lost for good.
The bench's `tails` now name the five slowest reads. In the run of `memo`, all five were on terminals that the trace had picked out.

| Cause | Evidence | Mended by |
|---|---|---|
| **A takeover ends the mending.** A successor begins new streams, and went back about half a second. | Six of about 90 terminals lost 37 to 152 frames from just before the kill. | The bookmark leaves out five times what the mean burst takes to mend, which is 2.9 s on the usual link. In all it goes back at most a sixteenth of a turn, or of the sender's time. |
| **Pages were mended after the ring had been cut.** It reached back 6.7 s, and sums mend for 9 s and more. | Three terminals of 100 solved 100 to 330 frames too late to use them. One did so twice. | While it lacks pages, a cache keeps its reports whole back to the oldest row that is being mended. |
| **Kept names crowd out the rows that sums need.** With 28 MB of names, the other pages last less than a window. The terminal found out by probing, some 10 s later, and forgot at a takeover. | Nearly every terminal of the valued `brief` lost frames from 45 to 56 s after power-on, and again for 10 s after the kill. | The cache foresees it, as it does for snapshots, and the sums are added up as their rows pass. |

The 40 s of standing portfolios were all a watch's first collection, which had lost a turn. Warm watches took 11 ms. The gaps that were given up came in a terminal's first seconds, and cost nothing.
The reads that "never" ended fit the same causes: a lost turn takes up to 112 s, and those runs ended 80 s after the last read was due.

Bursts queue for the sums. This is the share of terminals that were mending something older than a given age, on `memo` with bursts of 30 ms:

| Age, s | 0.6 | 1 | 2 | 3 | 4 | 5 | 7 |
|---|---|---|---|---|---|---|---|
| Share, % | 13 | 6.9 | 2.7 | 1.2 | 0.6 | 0.3 | 0.1 |

## What it gained

These are single runs on real processes at full size, on eight to eleven cores of a busy machine, with the broadcaster killed at 90 s.

| Seconds | Before: median, p99, worst | After |
|---|---|---|
| `memo`, 100 terminals, 184 new whole records | 46.8, 91.7, 110 | 49.8, 50.7, 53.1 |
| Valued `brief`, 70 terminals, standing portfolios | 0.002, 47.7, 57.6 | 0.002, 0.47, 2.6 |

Half of those reads met the kill, and each of them now waits 3 s longer. Each of the three changes has a test in `LostTurn`, where the read takes 1.25 to 1.85 turns without it.
`kestrel-lab grid --takeover-at` with 100 terminals showed the fault too, with a p99 of 84 s. It now gives 51.2 s, and 53.8 at worst, of 604 reads.

At five times the declared loss the sums barely keep up, so the backlog is older than a successor goes back. In the grid, 213 reads at 5% loss took 46.3 s at the median and 47.8 at p99.
With a takeover as well they took 50.2 and 111 s, and from power-on the median was 75 s either way.

## Bursts of 200 ms

The slow reads here were true overloads: a terminal lacked 2.4 s of rows, and a window's sums hold 2.3. The share of sums assumed a window of 16 s, and terminals keep about 9.
These are runs of the grid at a quarter of the size, with 60 terminals and 367 reads.

| | Median | p99 | Worst |
|---|---|---|---|
| A fifth of sums | 57.4 | 109 | 129 |
| The same, with a window of 85% of the kept pages in place of 65% | 57.5 | 130 | 135 |
| **A quarter of sums** | 61.3 | 65.7 | 72.3 |

A feed that declares nothing is now read as 150 ms, which gives it the fifth that it had.

## What was not built

A standby hears the air, so it could go on making sums over its predecessor's rows. That would cost about 0.4 s of air in place of 3 s, and spare the last terminal in a hundred.
It needs a further kind of stream, and a terminal that keeps two generations of decoders in one cache.

## What now stands in the way

- **`memo`** has no slack in its coding: by arithmetic its letters and times hold 180 MB, and their pages take 181. The rest of the air protects prices, whose targets come first.
- **From power-on** the median is one turn, 65 s. For its first 9 s a terminal cannot use the long sums, which take rows from before it listened. So a burst in that time costs up to 7 s more.
- **`memo-ragged`** took 57.8 s at the median and 60.4 at p99, in one real run of 148 reads with no kill. Old values take 9.6% of its air.
- **`registry`** took 5.5 and 6.9 s, in one real run of 205 reads. In the grid its pages get 57 MB of the cache. About 3 go to reports, 2 to the pages' tables and chunks, and 2 to models, reads and reception.
  By arithmetic, thin sums for its keys and links would save 0.3 s, and a repair window of 6 s in place of 17 another 0.5. Both give up protection, and neither was tried.

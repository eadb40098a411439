# The live code

This supersedes the section of that name in [the design of format 4](air-format-4.md). Its page among the formats of 0.6.0 has the bytes.
[A later entry](live-code-by-default.md) supersedes its figures, its scans and its last section.

## The problem

Sums over pages that are coded afresh are overhead in clear sky, and fail once the loss passes their share. On `brief`, 500 new whole
records waited 52 s in clear sky, 129 s or more in bursts of 200 ms, and hardly ended at 10% loss. The targets were 39, 42 and 48 s.

## Where it departs from the design

| The design | What was built, and why |
|---|---|
| The layout and the forms are committed, and every change to a table is a mask. | A change that is no mask becomes one more unknown of its strand, and costs one more symbol. So listings, removals, numbers and a successor's other alphabet are sound with no old value, and the layout is the sender's own, as a model is. |
| A code in each cell says that it has spilled. | Two bits in each record do, which saves 2 of `brief`'s 95 bytes. A spilled text still packs what fits, since a mask does not tell its text's length. |
| Spilled records air as pages, and later get a further table. | They air as rows, four times a turn. There is one table, which is laid out afresh once 1.5% have spilled. |
| The sender keeps 186 MB of table, or 93 MB of parity. | It keeps neither. It packs a stripe from the store's pages for up to seven symbols of parity, which air under that version. By arithmetic it holds about 3 MB. |
| A read keeps 48 sums for each key. | It copies its bytes of a symbol only when that leaves the queue. By arithmetic that peaks at 1.1 MB, and not 2.2. |
| The cache is only a queue. | A desk's own market is solved whole and cached as pages, and a snapshot's scan reads ahead. |

## What it gains

Each figure is the worst of about five reads, in one run of the grid with `--seconds 40 --reads 14 --terminals 1 --snapshots 0
--slowdown 0`. The live code needs `--live-code`. Both had a draft of the shares for real weather, with 18% of sums and quicker repair.

| Seconds | Clear | Bursts of 200 ms | 10% loss | 20% loss | From power-on: prices, records |
|---|---|---|---|---|---|
| `brief`, pages | 52.6 | 52.8 | 52.8 | Over 100 | 13.8, 71 |
| `brief`, live code | 48.2 | 46.3 | 54.5 | 67.3 | 14.5, 61 |
| `sealed` at scale 0.3, pages | 183 | 184 | Over 260 | | 200 |
| `sealed` at scale 0.3, live code | 166 | 172 | Over 260 | | 178 |

`vault` is a new market, with listings and values that spill. At scale 0.3 and under the earlier shares, the live code's median and worst
read were 63 and 77 s in clear sky, and pages' 61 and 62 s. Bursts of 200 ms hardly changed either, but records from power-on then took 89 s
against 117. Under the new shares pages took 72 s. The slow read is not traced. The sender learns that a value has spilled only when its row
next airs, which may be the cause.

On real processes, `brief` at scale 0.16 with four terminals and a killed broadcaster broke no promise in 73,000 records. Its seven reads
waited 52 s at the median and 57 s at worst, on overloaded cores. The bench measured a cycle of 149 s there, which is not explained.

Reception on `brief` took 4.0, 4.4, 5.7 and 13% of a core in those four skies, where pages took 3.0, 7.8, 9.9 and 22%.

## Why the targets are missed

The study's 39 s assumed 3,780 kB/s of symbols, and they get about 3,300. Before the new shares, the 4,982 kB/s went like this:

| Use | kB/s |
|---|---|
| Reports, their seals, their short sums and their repair | 413, 53, 120 and 126 |
| Manifests and their sums | 95 |
| The quick disk, the hot disk and windows | 505, 186 and 10 |
| Headers, and sums over those | 187 |
| Symbols | 3,288 |

Each further 100 kB/s is worth about 1.3 s. Slowing the quick disk from 11 s to 0.4.0's 14 s frees about that much, and the shares for
weather take it again. The short sums of the second section's reports are the next thing to try. Open reads matter too: at the grid's
usual density their strands took 9 MB of the queue, which is about 3 s.

At 20% loss on `brief` no read from power-on ended, and at 10% on `sealed` nothing was answered, with pages or without. We suspect the repair
of reports, and did not trace it.

## What failed

- The solver first gave up unless it could find every record of a strand. But a record whose last change was no mask is undetermined until
  it airs again, so one busy neighbour blocked a quarter of the tries in the model's test. It now gives the records that it can.
- The planner first went by size alone. On a market of 3 MB with a cache of 1.5, a portfolio touches nearly every strand, which cannot
  be held, and reads took 2.6 times their forecast. A read's peak must now fit in an eighth of the cache.
- Cells were fitted to the longest text in the sample, so one of `vault`'s rare long signatures could widen every record by half, and the
  planner then kept pages. The longest 1 in 500 may now spill.

## Limits

- Numbers air as differences, which patch nothing, so a group whose numbers tick stays in pages.
- A scan reads ahead by about a quarter of the cache for each wait. A longer one under a snapshot is slower than with pages, and may outlive it.
- A read of so many scattered keys that their strands do not fit waits for their own rows, which takes a turn for each time that one is lost.
- The bounds in `table_choice.cpp` come from arithmetic. Markets near them were not measured.

## An independent try

A model tester made 12 runs on real processes, with 228,000 records of 23 bytes, a planned cache of 2.6 MB, and four terminals of 0.3 to 64 MB.
The planner chose the live code at the start of each. It stayed throughout four, and the others went to pages once odd values had widened the cells
or all servers had restarted. The runs had spills, cleared fields, listings and removals in bulk, new fields, new channels, takeovers, loss, fades and
restarted terminals. None of 3,958,281 records in answers to reads, watches, scans and paused snapshots differed from the model. That count includes the time in pages.

| What broke | What was done |
|---|---|
| A record that had spilled and fitted again was not read for as long as a large cache held its old row. | Fixed. The search goes on past a spilled copy. |
| A snapshot's scan never read ahead if its pieces were under half a stripe, as those of narrow records are. It aborted after 7,000 to 10,000 records. | It now reads ahead from 512 neighbours, and aborts after 28,000. The pages of 845ba54b reached 154,000 in one run, so this is a known issue. |
| Each piece waited a quarter of a turn for its spilled records. With 64 MB a full export aborted after 32,000 records. | Spilled records are read ahead too. The export ended in 24 s, where pages took 1 s. Each is one run. |
| With 0.3 or 0.6 MB, in clear sky, four reads of 340 keys all still lacked 9 to 15 records after 60 s, which is over four turns. | Open, with no test. We suspect spilled records, but two tries with the core's rig did not show it. Pages were not compared. |

## Why it is off by default

Scans and exports that end with pages abort in the live code, and that is too much to pay for a tenth of the wait. `live_code = true` turns it on.
It can become the default once those scans end, and small caches' reads too.

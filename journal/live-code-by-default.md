# The live code by default

This supersedes the figures, the scans and the last section of [the live code](live-code.md).

## The problem

With the default settings, 500 new whole records of `brief` waited 52 s, and the target is 39. The live code gave 47 s, but was off: large scans
aborted, some reads in tiny caches did not end, and `vault`'s worst read was worse than with pages.

Unless it says otherwise, a figure is one run of the grid with `--slowdown 0` at the bench's density of reads, which is 9 to 18 whole reads.
A pair is the median and the worst. That worst read is nearer to a p95 than to a p99.

## Where the air and the cache go

A read needs k symbols of its poorest stripe, less those in the queue. So it waits (table × (1 + the worst stripe's loss) − queue) / the symbols' air.
On `brief` that is (189 MB × 1.03 − 47) / 3.4 MB/s. These are from counters at full size, before the shares below were changed.

| Air, kB/s of 4,982 | `brief` | `sealed` | Cache, MB | `brief` | `sealed` |
|---|---|---|---|---|---|
| Rows of reports | 413 | 1,834 | Keys and prices | 5.9 | 0.7 |
| Their seals | 53 | 106 | Rings of reports | 7.4 | 29 |
| Their short and long sums | 120, 227 | 150, 385 | Open reads' strands | 0 to 4.7 | Up to 23 |
| Manifests and their sums | 92 | 54 | Watches and recent reads | 0.5 | 0.5 |
| Keys and prices | 381 | 51 | Packets on their way | 0.6 | 0.8 |
| Hot records; windows | 139; 10 | 149; 5 | **Symbols** | **45 to 48** | **10 to 30** |
| Sums over those, and bulk packets' headers | 255 | 125 | | | |
| **Symbols** | **3,290** | **2,120** | | | |

The floor of 29 s gives symbols all that the reports leave. A wait of 39 s needs 3,780 kB/s, which is about 400 more than they now get. Only two uses are that
large: prices from power-on in 14 s take 480, and the sums that keep reports whole at 30% loss take 350. We gave up neither.

## What each step gained

| Step | Before | After |
|---|---|---|
| Symbols leave the queue as they came, lie in blocks, and `brief`'s stripes have 170 rows. They left by version, and a batch of parity shares one, so some stripes lacked six. The three were timed together. | `brief` 45.9, 46.8 | 44.0, 44.7 |
| Pages beside the live code have one sum in eight packets, not in five. Hot prices air every 2 s beyond the cache. The second run was at scale 0.3, with more snapshots. | 44.0, 44.7 | 43.6, 45.7 |
| A snapshot's reports give way to strands, and to symbols where those hold the prices. A second step used to end every other read. The window was shortened in the same run. | `sealed` 290, never | 159, 162 |
| A feed with its prices in the live code airs half the short sums, and no third seal. The second run was at scale 0.3. | `sealed` 159, 162 | 150, 153 |
| In a gust the window takes the ring, which the symbols' reports fill anyway. | `brief`, a burst with a fade: 53.5, 91 | 52.9, 54.4 |
| A terminal that is short of memory keeps the equations that it can still use, and late hot rows no longer lengthen its ring. | `sealed` at 10% loss: never | 174, 185 |
| A scan reads ahead along its own range, in all the memory that reads leave. A share takes 1 byte besides its own, not 8. | A test's scan of 110,000 records aborted | It ends |
| The sender notes a spill as it commits, or as it first makes a stripe's parity. | A test's read took 16.5 s | Under 11.6 s |
| Without a sample, `plan` replaces a text if the first group has no numbers. | `sealed` at scale 0.3: no changes | 4.28 Mbit/s, as with a sample |

One sum in eight made prices from power-on take 41 s at 10% loss. So it is now one in six, which gives 15 s, and costs 0.6 s in clear sky.

## Results

| `brief` | Clear | Bursts of 200 ms | 10% loss | 20% loss | Power-on in clear sky: prices, hot, whole |
|---|---|---|---|---|---|
| Target | 39 | 42 | 48 | 57 | 14, 15, 53 |
| Seed 2 | 43.8, 47.8 | 43.8, 47.4 | 51.0, 54.7 | 60.9, 61.8 | 14.6, 13.2, 60 |
| Seed 4 | 43.5, 47.8 | 45.7, 48.8 | 52.2, 56.6 | 60.2, 63.9 | 14.7, 13.2, 61 |
| Seed 3, scale 0.3 | 43.3, 44.5 | 45.0, 48.1 | 50.1, 54.0 | | 14.7, 13.3, 62 |
| `sealed`: target | 135 | 145 | 160 | | 147 |
| Seed 1, half as many reads again | 154, 157 | 160, 165 | 181, 188 | | None, 11.5, 168 |

In a storm at scale 0.3, the worst listening wait was 73 s, and one of twelve paused snapshots aborted.
At full size a burst of updates took 54 and 59 s, and with a fade 54 and 58 s. At 20% loss, prices from power-on took 82 to 102 s.
At 20% loss `sealed` says that the signal is too weak. Reception takes 2.5 to 3.6% of a core on `brief`, on a busy machine.

On real processes at scale 0.3, two runs of `brief` gave 46.1 and 48.0 s, and 45.7 and 47.1 s, over 50 reads, and broke no promise. The bench scales neither
portfolios nor the hot disk, which explains about 2 s. The cycle was 86 s, and 96 s were announced.

`sealed` at that scale did worse: most reads had not ended after 190 s. By arithmetic a dozen open reads needed more than its cache of 19 MB, and at full size
they would now and then overflow 64 MB. So the planner now shortens stripes where a turn is long, to 64 rows on `sealed`, and keeps pages where even that is
too much. That was not run again on real processes. The figures at scale 0.3 in this entry are from before it.

`vault` at scale 0.3 waits 61 and 70 s in clear sky, where pages wait 71 and 72. At 10% loss it waits 70 and 78 s, and with pages some reads never ended.
With a sample of updates, `plan` forecast 43.5, 150 and 62 s for `brief`, `sealed` and `vault`. Without one it gave 38 s for `brief` and 50 s for `vault`.

The tester's reads in 0.6 MB now end in 16 s, in both of two runs. Which change mended them was not traced.

## What failed, or was not built

- A window of 9 s on `sealed` lost most reads in bursts of 200 ms, since the longest bursts were not mended. It is now 13 s.
- A third of the short sums gave `brief` 0.9 s. But a terminal that had just started at 5% loss was then not live until it had the whole window.
  Waiting for its first holes, and not starting again, failed the same test. On `sealed` a third made a hot watchlist take 22 s, and half 12 s.
- A snapshot's second step holds 43 s of reports, which take 10 MB of symbols. That is 2 to 4 s of the worst reads on `brief`, and 7 s on `vault`.
  Letting them go would abort the first try of every third step.
- By arithmetic, these would give `brief` 0.2 to 0.7 s each: syndromes in place of a strand's shares, equally many symbols for each stripe after loss,
  parity that the sender keeps patched, and a shorter heading.
- A gap that repair cannot close voids all that was collected. Airing the ids that changed would not save it, since a portfolio's own records change in it too.

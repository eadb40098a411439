# Workloads that do not happen to fit

## The problem

Release 0.1.0 was tuned on `market`, which takes 49 MB and so just fits the cache, in fair weather. A design measured on
that alone learns its shape. `wide`, `registry`, `sealed` and `storm` were made before the new air, sized with 0.1.0's
codecs only, and frozen by a test of their digests.

## Sizing

`wide` has a generator of its own, since a scaled `market` would keep the regularities that the codecs were written for.
Bytes a record, from `kestrel-lab codecs`:

| Attempt | Key and prices | Ticking | Descriptive | An update |
|---|---|---|---|---|
| Coarse ticks, times in microseconds (scale 0.2) | 3.7 | 13.0 | 4.3 | 7.1 |
| Finer ticks, nanoseconds, an implied volatility (scale 0.2) | 5.2 | 18.5 | 5.6 | 9.9 |
| **Frozen**, at full size: 57.3 MB | 5.6 | 17.5 | 5.6 | 9.8 |

The first `registry` took 21 bytes a record where 47.5 were wanted: words drawn by Zipf's law code far better than we
guessed. A free text and a tax number made up the rest. It measures 94 to 96 MB after 1, 8, 15 and 60 s of updates, but 88
MB after 30 s, all of the difference in the free text and the time of filing. We took that for chance in training, and did
not confirm it. `sealed` takes 351 MB, and 89 bytes an update.

Only half of the watchlists lie within the 10,000 hottest records. If all did, the hot disk alone would keep every watch
alive, and `storm` would say little about repair.

A storm's lengths of fade have a heavy tail, so they are taken in steps of the golden ratio and not drawn independently.
Even so, the first 570 s of seed 1 have no fade over 61 s, and fades take 4.0% of that time, against 5% in the long run.

The digests first differed between gcc and clang: two draws were arguments of one call.

## 0.1.0 on them

Full size, seed 1, one run each, on a 32-core virtual machine that other work kept busy. No run had a violation or a refused update.
Each was stopped at the time given, so "open" means unanswered by then, not never. The samples are few, and a p99 is close
to the worst case. Waits are in seconds, as p50 / p99.

| | `wide` | `storm` | `registry` | `sealed` |
|---|---|---|---|---|
| Terminals | 20 | 20 | 16 | 16 |
| Reads asked for, and the run's length | 110, 160 | 130, 201 | 90, 221 | 85, 426 |
| Load average | 44 to 65 | 46 to 96 | 55 to 95 | 48 to 142 |
| New whole records (samples) | 6.1 / **14.8** (39) | 72 / open (55) | 46 / open (44) | open / open (33) |
| New prices | 0.011 / 0.043 | 0.25 / open | | |
| Watched | 0.001 / 0.019 | 0.005 / open | 0.001 / 2.4 | open / open |
| Pinned | 47 / 108 | 102 / open | open / open | open / open |
| Power-on, whole records: each sample | 44, 44 | 177 | 56, open | 282, open |
| Power-on, a hot watchlist: the worse of two | 4.5 | 8.3 | 56 | 281 |
| Share of time that a watch is live | 100% | 59% | 99.7% | 20% |
| Announced cycle | 56 | 56 | 75 | 2,225 |

`registry` and `sealed` name no groups, so all of their first reads count as whole records. Half of `registry`'s follow a key.

We expected 9.5 s on `wide`, 34 and 100 s for its pins, 44 s from power-on, and 56 and 290 s for a hot watchlist on
`registry` and `sealed`. These came near, with `wide`'s worst read slower. Two did not:

- `sealed` is harder. We expected a median of 260 s, and most reads were still open after 340 s.
- `storm` is milder for watches. We expected them to be live 40% of the time, with a median wait of 26 s. Half of ours are
  on the hot disk, and fades took only 3.2% of this run's tuned-in time. The checker of 0.1.0 also counted a watch as live if the
  read that followed a gap never ended. With that mended, a second run of 199 s on a later commit with the same
  air gave 55%, at a load average of 35 to 67.

# Markets near the size of the cache

[A later entry](a-fifth-lost.md) supersedes the sums' shares and the open faults.

`registry` is an eighth larger than the cache, and `wide` only just fits. This entry builds "words in reports" from
[reversible-reports.md](reversible-reports.md). Figures are p99 seconds for 500 new whole records, at full size. Each is one run on a
busy machine, with one to four terminals and 10 to 80 reads, so it is about the worst read.

## Why real processes waited twice as long as the grid said

The grid gave `registry` 10 s. The bench gave a median of 15 s, and some reads never ended.

- **Half of the bench's reads follow a link**, and wait twice. The grid has them in a column of their own, where they took 20 s.
  On the bench their median was 25 s, and that of the others 12.8 s.
- The sender was short of processor time, since coding this prose takes about a core. The real cycle was 41 s.

## What was built

| Step | By itself |
|---|---|
| A list of words for each field, in pages, reports and old values | A report takes 9.3 bytes an update, from 18.3. Old values take 4.5, from 12.6. The ring takes 3.4 MB. With links as the first group, clear sky fell from 10.0 to 7.0 s, a burst from 17.7 to 14.0, and a fade in one from 42.6 to 13.8. |
| Uneven sampling in the learner of context trees | Its stride met the same place in every identifier. `parent` took 3.44 bytes for an entropy of 2.84. The market shrank by 0.9 MB. |
| A waiting snapshot gathers what it links to | Reads that follow a link take as long as others: 5.3 s beside 5.5. Without it, two steps take 10.1 s. |
| A slow quick disk where there are no prices; no complete repeat over 3% of the air beyond the cache; slower repair of section 1 | The flat disk gained about 320, 160 and 100 kB/s, from 2,320 to 2,900. With the sampling, 7.0 s fell to 5.5. |
| Sums over 4 s of pages, from 11, for markets of up to 1.5 caches | At 10% loss reads never ended, and now take 6.1 s. |
| Repair that survives a change of classes, and is quicker in a gust | In a fade in a burst on `wide`, prices wait 0.9 s, from 15.4, and watches 0.6 s, from 11.3. Quicker repair alone left two of three gaps unmended. The classes were not tried alone. |

| `registry` | Before | Now | Following a link |
|---|---|---|---|
| Clear sky, two seeds | 10.0 | 5.5, 5.3 | 5.3, 5.1 |
| Bursts of 200 ms | 15.6 | 7.5, 7.0 | 5.0, 5.4 |
| 10% loss | | 6.1, 5.8 | 5.3, 5.3 |
| 20% loss | | Never | Never |
| A burst of updates | 17.7 | 13.4 | 13.8, from 32.9 |
| The same with a fade of 0.5 s | 42.6 | 13.4 | 24.7, from 51.9 |
| From power-on | 30.6 | 23.5, 23.1 | |

On real processes, with three servers and eight terminals on three busy cores, the median of 15 reads fell from 15.4 to 7.1 s. The worst took 9.8 s,
and no answer was wrong. The sender was still short of time: its longest cycle was 36 s, where the plan has 22.

## The choices

**The lists are part of the schema.** Every server must code a report alike, so a list has to be committed, and the schema
already is. They air apart from it, so prices never wait for them. They do not change, so no report has to name one. The price is
that only `create` learns them, and only from records.

A list first aired as one frame of up to 60 KB. At 20% loss none ever arrived, so it now airs in parts of 1,000 bytes, which add up.

**A snapshot that gathers links takes its version at once.** By arithmetic, in one read of seven a link would otherwise move to a
missing record during the wait. The snapshot is that much older when it ends, and needs old values for that much longer.

**Links displace numbers from the first group** of a crowded feed that has no prices. A read of only those numbers then waits
as any other does. Keeping both there would cost whole records 15%, by arithmetic.

**The shorter sums cost something.** They mend a fade of about 0.6 s, where they mended 1.4. At 4 s, the test of a receiver that is
short of time lost a frame, and that of a slower second line lost 6 of 9,575. Those tests' market is 1.56 caches, and keeps the long window.

## What failed, and what is left

| Tried | Result |
|---|---|
| A quarter of the pages' air for sums | At 20% loss `registry` took 31 s and `wide` 5.3 s. But clear sky took 6.2 s for 5.5, and `wide`'s prices 16.5 s from power-on for 14.9. |
| More leaves in the trainer's trials | Nothing. The cause was the stride. |
| No growth of a gust's repair window past the spare memory | Two of four terminals on `wide` still lost pages, against one of three. |
| Sums over 2.5 times as much of the old values, in a shape that a gust does not change | Five of eight paused snapshots around a fade in a burst still aborted. |

**More snapshots abort on `registry` when a burst has a fade:** 3 and 6 of 16 in two runs, where none of 20 did. None of 16 aborted in a burst without one,
where 1 of 20 did. A second model traced it in one repeatable run of each design, with
`grid registry/burst/fade-500ms --terminals 1 --reads 20 --snapshots 32 --seconds 60 --patience 80 --slowdown 0`.

| Design | Aborts of 32, in the first step | In the second | Whole records | Following a link |
|---|---|---|---|---|
| 726ce950 | 0 | 0 | 44.0 | 41.9 |
| The early version | 3 | 2 | 13.2 | 12.4 |
| Gathering with no early version | 0 | 2 | 12.7 | 19.4 |
| An early version that can be given up (chosen) | 0 | 2 | 13.2 | 12.4 |

Every abort was for old values that air once, and that had not come. An early version needs them during its first wait too. But no program
knows that version until an answer shows it, so the snapshot now gives it up once old values are 3 s overdue, or if it would abort for any other
cause. Its records stay in hand, and it takes the version of its first answer. With a second seed, aborts fell from 3 to 2 of 16.
The waits in bursts of 200 ms and at 10% loss did not change.

**The other two remain,** with or without the early version. They had their first answers early in the burst, and then paused. Only a second airing
would save them, and a burst has no air for one. That is a known issue. The plan also has no repeat in `registry`'s steady traffic, where a
complete one would take over 5% of the air. We did not measure what that costs snapshots in longer fades.

A fade in a burst still costs whole records on `wide` 18 s, in about a third of the terminals. We think that it takes pages that were
evicted because they air next. A burst without a fade takes 0.39 s, from 0.52.

Reports of numbers are as large as they were. In `registry`'s, 2.8 bytes are the old values in differences, mostly of times, which no
reversible form can leave out.

# A measure that cannot be won at one point

## The problem

Release 0.2.0 was tuned on `wide`, where it answers in 0.08 s. On real processes it waits 16 s with half as many updates again, 21 s in a
burst and 170 s on `brief`. The tool that it was tuned with, `replay`, showed no wait in runs where real terminals waited 21 s. It had one
terminal, no watches, no snapshots, free processor time and no check of the values. The bench has all of those, but takes a quiet machine
and five minutes for some 60 reads of whole records.

## The design

[The grid](../docs/lab.md#the-grid) plays 66 cells on the shipped cores, through their outer interfaces alone, so that it outlives a redesign.

| Choice | Instead of | Why |
|---|---|---|
| Ten terminals that read fifteen times as often as real ones | Some 90 at the real pace | Reception is most of a terminal's cost. At a quarter of the size, the dense reads left the median of `wide/heavy` at 4.9 s, and raised p99 from 8.0 to 10.9 s over fourteen times as many reads. They raised reception from 3.6% to 8.8% of a core, so that column is for comparing commits. |
| Answers are checked afterwards, against the bench's model | A copy of the store at each version | A snapshot may answer from a version minutes old, and the model shares no code with the product. |
| The floor uses fixed coded sizes | The size that each commit reports | A worse codec would raise its own floor. |
| Each weather meets one traffic | All 162 cells | They are there under `--crossed`. |

## Against real processes

Both are 0.2.0 (b12fc83) at full size, on virtual machines of 8 cores that ran nothing else. Waits are in seconds. The bench had 12 terminals
for 195 s, or 32 on `wide`, so its p99 is about the worst of 60 reads. No answer was wrong in either.

| Workload | Records, p50: bench, grid | Records, p99 | Prices, p99 | Follows keys, p99 | Watches, p99 |
|---|---|---|---|---|---|
| `wide` | 0.023, 0.047 | 0.081, 0.065 | 0.017, 0.022 | 0.11, 0.19 | 0.005, 0.001 |
| `wide` at 30,000 a second | 0.031, 0.058 | **16, 0.081** | 0.056, 0.031 | 0.19, 0.16 | 0.027, 0.001 |
| The same again | 0.030 | **17** | 0.034 | 12 | 0.002 |
| `burst` | 0.025, 0.084 | 21, 23 | 0.44, 0.067 | | 0.15, 0.004 |
| `registry` | 15, 14 | 17, 15 | | 35, 32 | 0.36, 0.99 |
| `brief` | 107, 103 | 170, 169 | 3.7, 4.3 | | 114, 0.14 |

- **The grid can miss a cliff.** At 30,000 updates a second, 0.2.0's cache stands within about 0.5 MB of its limit. In the bench, the slow reads came
  together, while the sender's cycle had stretched to over 30 s. In the grid it stayed below 29 s, and seeds 1 to 4 gave 0.081, 0.10, 16 and
  0.099 s. Real servers are held up now and then, and sent only 3,070 to 3,130 packets a second. With the grid's sender held up for 6% of
  the time (`--stalls 0.06`, one run on a busy machine), it sent 3,170, the cycle reached 32 s, and seed 1 waited 15 s. That is off by default, since
  it describes a machine. Use it on a cell near the edge, and confirm the result in the bench.
- The bench counts a watch that is still collecting its records after a minute, and the grid does not. That is `brief`'s 114 s.
- The grid's sender takes no time, so it misses the stalls of real servers in a burst, where acknowledgements took 0.56 s at p99.
- With 32 terminals, `wide` at 30,000 starved the machine. Acknowledgements took 1.4 s, the median wait was 11 s, and some reads never ended.

## What failed

- **Scaling the whole cache.** At a tenth of the size `wide` no longer fitted, and waited 14 s against 0.07. About 1 MB of models and buffers does
  not shrink, so it is now left out of the scale. At a tenth, `wide/heavy` then fits, and at a quarter it does not. A reduced scale still
  misleads on `registry`, which waits 39 s at a tenth (with fewer reads) and 15 s at full size.
- **The workload's own share of reads that follow keys.** On `registry` that is half. With scores of snapshots open, terminals ran out of processor
  time, and reads that take 35 s in the bench never ended. The share is now at most a tenth. `registry` is still harsher here than in the
  bench, and the dearest market to play.
- **Counting cold watches.** Their first collection gave `brief` a p99 of 45 s in clear sky, which hid every stall after it.
- **The whole grid in two minutes.** The time goes to the product's own coding and training, of which much does not shrink with the scale. With
  `--scale 0.1 --seconds 30 --reads 500 --terminals 4 --snapshots 50`, it took 4.1 minutes on 8 cores (e03f3e3). At full size with 0.2.0, one cell takes
  from 3 minutes (`wide`) to 8 (`brief`), and 60 of the 66 cells over 10 core-hours.

## Release 0.2.0

These are p99 in seconds, at full size with the default options. [grid-0.2.0.json](grid-0.2.0.json) has every figure but the timelines and the slowest reads.
None of the 141,962 answers was wrong. Six cells of `sealed` have under 2,000 answers, because their reads never ended.
The cells of `registry/steady` in `mostly-bursts`, `bursts-20ms`, `bursts-200ms`, `loss-5`, `loss-7`, `storm` were not played to their end, and are left out.

![The wait for whole records against the market's size](grid-0.2.0.png)

| Cell | Floor | Records | Prices | Watches | Follows | Listening p90, p95, p99 | Power-on: prices, records | Aborts, % |
|---|---|---|---|---|---|---|---|---|
| `market/steady/clear` | 0 | 0.1 | 0.022 | 0.0016 |  | 0.093, 0.097, 0.1 | 7.6, 21 | 0 |
| `market/steady/mostly-bursts` | 0 | 0.12 | 0.021 | 0.0079 |  | 0.096, 0.1, 0.11 | 13, 39 | 0 |
| `market/steady/bursts-20ms` | 0 | 0.13 | 0.022 | 0.0017 |  | 0.097, 0.1, 0.11 | 15, 40 | 0 |
| `market/steady/bursts-200ms` | 0 | 0.21 | 0.067 | 0.1 |  | 0.1, 0.11, 0.2 | 13, 54 | 0 |
| `market/steady/loss-5` | 0 | 0.11 | 0.02 | 0.0017 |  | 0.092, 0.098, 0.11 | 7.6, 21 | 0 |
| `market/steady/loss-7` | 0 | 0.12 | 0.023 | 0.0068 |  | 0.098, 0.1, 0.12 | 10, 40 | 0 |
| `market/steady/storm` | 0 | 45 | 6.2 | 20 |  | 0.36, 2.4, 39 | 38, 78 | 0 |
| `market/heavy/clear` | 0 | 0.11 | 0.02 | 0.0013 |  | 0.099, 0.1, 0.11 | 7.7, 23 | 0 |
| `market/burst/clear` | 0 | 23 | 0.067 | 0.0045 |  | 20, 22, 23 | 7.6, 21 | 18 |
| `market/burst/fade-250ms` | 0 | 26 | 1.1 | 23 |  | 21, 22, 26 | 7.6, 21 | 15 |
| `market/burst/fade-500ms` | 0 | 26 | 1.1 | 24 |  | 21, 23, 26 | 7.6, 21 | 16 |
| `wide/steady/clear` | 0 | 0.065 | 0.022 | 0.001 | 0.19 | 0.081, 0.1, 0.14 | 18, 24 | 4 |
| `wide/steady/mostly-bursts` | 0 | 0.073 | 0.025 | 0.0014 | 0.23 | 0.11, 0.15, 0.19 | 29, 41 | 7 |
| `wide/steady/bursts-20ms` | 0 | 0.098 | 0.024 | 0.0088 | 0.23 | 0.11, 0.16, 0.21 | 26, 40 | 6 |
| `wide/steady/bursts-200ms` | 0 | 0.28 | 0.047 | 0.2 | 0.63 | 0.18, 0.22, 0.35 | 47, 53 | 9 |
| `wide/steady/loss-5` | 0 | 0.067 | 0.021 | 0.0012 | 0.19 | 0.083, 0.11, 0.16 | 18, 24 | 6 |
| `wide/steady/loss-7` | 0 | 0.11 | 0.026 | 0.025 | 0.2 | 0.11, 0.14, 0.19 | 18, 43 | 7 |
| `wide/steady/storm` | 0 | 40 | 12 | 22 | 54 | 5.5, 18, 40 | 51, 76 | 5 |
| `wide/heavy/clear` | 0 | 0.081 | 0.031 | 0.001 | 0.16 | 0.093, 0.13, 0.15 | 21, 25 | 25 |
| `wide/burst/clear` | 0 | 22 | 0.18 | 0.071 | 31 | 20, 21, 27 | 18, 24 | 44 |
| `wide/burst/fade-250ms` | 0 | 26 | 0.48 | 23 | 31 | 21, 22, 29 | 18, 24 | 34 |
| `wide/burst/fade-500ms` | 0 | 27 | 1.1 | 22 | 31 | 21, 24, 30 | 18, 24 | 36 |
| `wide-60mb/steady/clear` | 0.31 | 4.1 | 0.15 | 0.12 | 11 | 6.8, 9.8, 11 | 26, 30 | 18 |
| `wide-60mb/steady/mostly-bursts` | 0.31 | 7.5 | 0.15 | 0.095 | 29 | 7.4, 10, 13 | 52, 59 | 18 |
| `wide-60mb/steady/bursts-20ms` | 0.31 | 7.6 | 0.17 | 0.1 | 31 | 7.4, 10, 12 | 55, 59 | 18 |
| `wide-60mb/steady/bursts-200ms` | 0.31 | 20 | 0.2 | 0.3 | 48 | 10, 15, 31 | 51, 88 | 22 |
| `wide-60mb/steady/loss-5` | 0.31 | 4.1 | 0.14 | 0.096 | 11 | 6.8, 9.8, 11 | 26, 30 | 18 |
| `wide-60mb/steady/loss-7` | 0.31 | 7.1 | 0.16 | 0.13 | 28 | 7.3, 9.9, 11 | 51, 57 | 18 |
| `wide-60mb/steady/storm` | 0.31 | 57 | 37 | 16 | 97 | 19, 37, 54 | 101, 149 | 24 |
| `wide-60mb/heavy/clear` | 0.32 | 5.8 | 0.32 | 0.11 | 15 | 11, 14, 15 | 28, 34 | 25 |
| `wide-60mb/burst/clear` | 0.31 | 24 | 0.64 | 0.33 | 92 | 17, 45, 85 | 26, 30 | 42 |
| `wide-60mb/burst/fade-250ms` | 0.31 | 39 | 0.53 | 29 | 91 | 36, 44, 80 | 26, 30 | 38 |
| `wide-60mb/burst/fade-500ms` | 0.31 | 39 | 1.3 | 29 | 93 | 36, 44, 78 | 26, 30 | 33 |
| `registry/steady/clear` | 3.8 | 15 |  | 0.99 | 32 | 27, 30, 31 | 55 | 81 |
| `registry/heavy/clear` | 4 | 42 |  | 4.8 | 72 | 43, 45, 52 | 55 | 80 |
| `registry/burst/clear` | 3.8 | 88 |  | 61 | Never | 78, 94, 164 | 55 | 92 |
| `registry/burst/fade-250ms` | 3.8 | 72 |  | 54 | 100 | 64, 70, 90 | 55 | 88 |
| `registry/burst/fade-500ms` | 3.8 | 71 |  | 52 | 104 | 64, 68, 88 | 55 | 90 |
| `brief/steady/clear` | 29 | 57 | 0.16 | 0.062 |  | 57, 57, 57 | 42, 114 | 62 |
| `brief/steady/mostly-bursts` | 29 | 169 | 4.3 | 0.13 |  | 130, 145, 168 | 80, 225 | 66 |
| `brief/steady/bursts-20ms` | 29 | 239 | 6.9 | 0.34 |  | 145, 181, 237 | 78, 329 | 69 |
| `brief/steady/bursts-200ms` | 29 | 235 | 16 | 1.8 |  | 196, 206, 230 | 81, 320 | 68 |
| `brief/steady/loss-5` | 29 | 57 | 0.21 | 0.26 |  | 57, 57, 57 | 42, 114 | 62 |
| `brief/steady/loss-7` | 29 | 138 | 5.5 | 0.51 |  | 110, 122, 138 | 81, 215 | 72 |
| `brief/steady/storm` | 29 | Never | 76 | 145 |  | Never, Never, Never | 172, Never | 66 |
| `brief/heavy/clear` | 30 | 62 | 0.19 | 0.061 |  | 62, 62, 62 | 43, 118 | 70 |
| `brief/burst/clear` | 29 | 101 | 0.36 | 0.22 |  | 83, 90, 101 | 42, 139 | 74 |
| `brief/burst/fade-250ms` | 29 | 195 | 45 | 84 |  | 173, 186, 195 | 42, 268 | 71 |
| `brief/burst/fade-500ms` | 29 | 197 | 52 | 51 |  | 184, 190, 196 | 42, 269 | 72 |
| `sealed/steady/clear` | 91 | 194 |  | 0.00079 |  | 194, 194, 194 | 199 | 100 |
| `sealed/steady/mostly-bursts` | 91 | Never |  | 20 |  | Never, Never, Never | Never | 100 |
| `sealed/steady/bursts-20ms` | 91 | Never |  | 1.7 |  | Never, Never, Never | Never | 100 |
| `sealed/steady/bursts-200ms` | 91 | Never |  | 130 |  | Never, Never, Never | Never | 100 |
| `sealed/steady/loss-5` | 91 | Never |  | 61 |  | Never, Never, Never | Never | 100 |
| `sealed/steady/loss-7` | 91 | Never |  |  |  | Never, Never, Never | Never | 100 |
| `sealed/steady/storm` | 91 | Never |  | 188 |  | Never, Never, Never | Never | 100 |
| `sealed/heavy/clear` | 126 | 349 |  | 0.00092 |  | 346, 346, 349 | 352 | 100 |
| `sealed/burst/clear` | 91 | 218 |  | 0.00083 |  | 217, 218, 218 | 215 | 100 |
| `sealed/burst/fade-250ms` | 91 | 323 |  | 20 |  | 312, 318, 322 | 394 | 100 |
| `sealed/burst/fade-500ms` | 91 | 323 |  | 20 |  | 312, 318, 322 | 394 | 100 |

## Release 0.3.0

These are p99 seconds for whole records at b53d90e, with the default options, and 0.2.0 in brackets. [grid-0.3.0.json](grid-0.3.0.json) has every figure.
None of the 186,239 answers was wrong. Of the 60 cells that both releases have, 33 are at least twice as quick, and the two in bold are worse by over a tenth.

![The wait for whole records against the market's size](grid-0.3.0.png)

| | `market` | `wide` | `wide-60mb` | `registry` | `brief` | `sealed` |
|---|---|---|---|---|---|---|
| `steady/clear` | 0.021 (0.1) | 0.029 (0.065) | 1.4 (4.1) | 10 (15) | 57 (57) | 151 (194) |
| `heavy/clear` | 0.024 (0.11) | 0.031 (0.081) | 1.7 (5.8) | 9.8 (42) | 52 (62) | 262 (349) |
| `burst/clear` | 0.024 (23) | 0.91 (22) | 5.3 (24) | 18 (88) | 67 (101) | 167 (218) |
| `burst/fade-250ms` | 0.48 (26) | 21 (26) | 25 (39) | 18 (72) | 127 (195) | 290 (323) |
| `burst/fade-500ms` | 1.5 (26) | 21 (27) | 25 (39) | 42 (71) | 130 (197) | 167 (323) |
| `steady/mostly-bursts` | 0.024 (0.12) | 0.032 (0.073) | 1.7 (7.5) | 10 | 57 (169) | 151 (Never) |
| `steady/bursts-20ms` | 0.024 (0.13) | 0.041 (0.098) | 1.6 (7.6) | 10 | 57 (239) | 151 (Never) |
| `steady/bursts-200ms` | 0.035 (0.21) | **6.3** (0.28) | **24** (20) | 53 | 190 (235) | Never (Never) |
| `steady/loss-5` | 0.023 (0.11) | 0.032 (0.067) | 3.4 (4.1) | 10 | 57 (57) | 156 (Never) |
| `steady/loss-7` | 0.024 (0.12) | 0.035 (0.11) | 4.2 (7.1) | 11 | 58 (138) | 174 (Never) |
| `steady/storm` | 30 (45) | 20 (40) | 43 (57) | 74 | Never (Never) | Never (Never) |

- **A sixth of the reads is not enough.** With `--seconds 30 --reads 300 --terminals 3` and the like, `wide` in bursts of 200 ms gave 0.04 to 0.18 s, `wide-60mb`
  in them 6.5 to 21 s, and `brief` in clear sky 51.5 s. The default finds the one terminal in several that has a hole for a turn.
- **The two worse cells were not traced at this commit.** In the cells that were, the slow reads needed a page that had been evicted or never
  heard, was then lost, and was not solved for. Real processes showed the reverse in one pair of runs on `wide`: 0.019 s, and 10.8 s for 0.2.0.
- A tenth of `brief`'s reads wait about 57 s and the rest 51.5. We do not know why. Real processes showed 56 s in one run of three.

An earlier grid, at e2cd015 and with a sixth of the reads, had six worse cells. Among its figures were 0.53 s for `wide/heavy`, 2.8 s for `market/burst` and 24 s with a
fade in it, 7.3 s for `wide` at 7% loss, and 102 s for `brief` in its own weather. `sealed` never ended at 7% loss.

### Real processes in bad weather

Each row is one run of each release, one after the other on an idle machine of 8 cores, with 12 terminals and about 60 reads of whole records. No promise was broken.

| p99, seconds | b53d90e | 0.2.0 |
|---|---|---|
| `wide` at 7% loss | 0.024 | 0.23 |
| `wide` in bursts of 200 ms | 0.019 | 10.8 |
| `market` in bursts of 200 ms | 0.077 | 0.25 |
| `wide` in a storm: the listening wait at p90, p95, p99 | 0.43, 15, 41 | 20, 28, 46 |
| `burst` with a fade of 0.5 s | 25 | 31 |

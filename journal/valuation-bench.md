# Timing the valuation, and two false alarms of the bench

## The problem

The bench timed reads, and traders run valuations. So nobody saw that a valuation waits for names, which lie outside the first group.
Seven workloads are frozen, and most have no rules of valuation.

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the rules live | In each `schema.json`, or in a file beside it | Beside it. Rules change how `create` groups fields, so putting them in would change the frozen workloads and every earlier figure. Any independent workload gets valuations by gaining that one file. |
| Which reads are valued | One more valuation beside each first read, or one in its place | In its place. A read of the same keys would fetch the pages for the valuation. Watches and pinned snapshots go on beside them. |
| How a total is checked | Have the terminal record its prices, or work it out again | Again, in 128-bit integers, from the model's own numbers. The model held only digests, so it now also keeps the digits of the fields that are multiplied. |
| A line that the terminal doubts | A violation, or a count | A count. A line with no value is allowed only in a partial total, and the total must be that of the rest. |
| A ticker that is a currency's code | Confirm each portfolio, or leave such tickers out | Leave them out. `market` has a share called PLN, which a first valuation proposes to count as cash, in a total that it calls unconfirmed. We first guessed that the line had no value, and did not run `market` again, so the full-size runs below had 12, 20 and 20 alarms of P2. At a small scale all five such alarms were that ticker. Those of the full-size runs were not kept. |

The grid does not time valuations. It plays the cores in simulated time, and the valuer runs on the library's threads.

At `--scale 0.02` the cache is 1.3 MB, and a few valuations fill it, so many were refused or never ended. Use that scale only to try the bench.

## The first figures

These are of 611b8edd at full size, on 32 quiet cores, in three runs each of 140 s with 20 terminals. Nothing has been done for speed.

| Seconds | `brief` | `market` |
|---|---|---|
| A new valuation, median | 44.8, 44.8, 45.0 | 0.036, 0.034, 0.040 |
| The same at p99, of 127 and 155 | 47.0, 47.4, 47.3 | 0.073, 0.068, 0.082 |
| From power-on, the slower of two | 60.2, 61.0, 60.5 | 22.7, 22.6, 22.8 |

So on `brief` a valuation waits as long as whole records do, though its prices take 4 to 5 ms.

Plain `brief`, with 40 terminals and a broadcaster killed at 90 s, ran alternately with 0.6.0. Neither broke a promise in about 4,000 answers a run.
The later commit shared its machine with the two benches above, and 0.6.0 ran alone, so the short waits are not a fair comparison.

| | 0.6.0 | 611b8edd |
|---|---|---|
| New whole records at p99, s | 46.3, 46.1, 46.4 | 46.3, 46.4, 47.1 |
| New prices at p99, ms | 7.8, 6.2, 8.0 | 11.1, 9.3, 12.5 |
| Acknowledgements at p99, ms | 37, 40, 40 | 44, 41, 56 |
| Failover at p99, s | 0.61, 0.60, 0.68 | 0.65, 0.64, 0.62 |

## The false alarms

**P5.** A starved terminal takes in hundreds of versions in one step. The checker added up the losses of all of them, and wanted that much repair for the first.
Counting only a version's own losses would end the alarm, but would also pass two lost versions with one sum between them, which `CountsRepairAgainstAllThatWasLost` forbids.
So a sum is charged with the losses that had aired before it, and no others. That keeps the old test unchanged.

**P1.** The tap gave up on a hole after 0.5 s, while monitors wait for a replay and add up the rows and sums of every try. It now has a third receiver that waits as they do.

A second model read both changes, and found the checker as strict on true faults. Neither alarm was raised again on real processes to see it gone.

## The plan's test

`test_the_plan_is_within_a_quarter_of_the_bench` timed real processes on a shared machine, and failed whenever they were starved. It had been eased to the median of five starts.
`Forecast.IsWithinAQuarterOfEveryStartThroughoutACycle` holds each of eight starts to the quarter in simulated time. `plan_runs.py` makes the comparison with real processes, as a benchmark.

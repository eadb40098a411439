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
| A line that the terminal doubts | A violation, or a count | A count. On `market`, 5 of 43 valuations left one line out and were partial. The first checker called that a wrong value. Such a line is now allowed only in a partial total, and the total must be that of the rest. |

The grid does not time valuations. It plays the cores in simulated time, and the valuer runs on the library's threads.

At `--scale 0.02` the cache is 1.3 MB, and a few valuations fill it, so many were refused or never ended. Use that scale only to try the bench.

## The false alarms

**P5.** A starved terminal takes in hundreds of versions in one step. The checker added up the losses of all of them, and wanted that much repair for the first.
Counting only a version's own losses would end the alarm, but would also pass two lost versions with one sum between them, which `CountsRepairAgainstAllThatWasLost` forbids.
So a sum is charged with the losses that had aired before it, and no others. That keeps the old test unchanged.

**P1.** The tap gave up on a hole after 0.5 s, while monitors wait for a replay and add up the rows and sums of every try. It now has a third receiver that waits as they do.

A second model read both changes, and found the checker as strict on true faults. Neither alarm was raised again on real processes to see it gone.

## The plan's test

`test_the_plan_is_within_a_quarter_of_the_bench` timed real processes on a shared machine, and failed whenever they were starved. It had been eased to the median of five starts.
`Forecast.IsWithinAQuarterOfEveryStartThroughoutACycle` holds each of eight starts to the quarter in simulated time. `plan_runs.py` makes the comparison with real processes, as a benchmark.

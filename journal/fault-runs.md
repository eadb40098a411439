# What the fault runs found

## The guess

The expected dangers were the exotic ones: a rolled-back disk that votes, two broadcasters at once, a fork after a
partition. None of those has shown. Both broken promises were in plain code, and both were found by accident, when other
work had the 32 cores so oversubscribed that the machine itself became the fault.

## An answer that left during a gap (P5)

One answer in 4,578, in a full-size run with 100 terminals and about 110 runnable threads. The library took the values
under the core's lock, spent some milliseconds turning them into its public types, and only then gave the answer. A gap
that opened in between was announced, and the answer still left. The values were right for their version, so no
comparison of values could have seen it, and the simulation has no threads. The last step now runs under the core's lock
and checks that no gap has opened (2c1fdac).

## An acknowledged batch that never aired (P1)

Five of eight runs at `90624ed` broke P1, with 230 to 2,757 batches each. A mistake in the bench had started some hundreds
of threads for each terminal, and the servers stalled for half a minute at a time. It was tempting to throw the runs
away. The tap said otherwise: in one, versions 615 to 618 never aired, and batches in them were acknowledged 35 s later.

A server gave up any report that was still unheard after 9 s, and rightly did not acknowledge its batches. But the
publisher retried, as it must. The repeat was settled in a new version, that version was heard, and the first receipt
went out. The values would have reached terminals with their pages, up to a cycle later.

Twenty-one earlier runs with 645 faults had missed it, because no fault kept every server off the air for 9 s while
a committed report was waiting. That fault now exists (`cut-all-from-air`), and on the old code a cut of 9.9 s gave 157
violations on the first try. Reports are now kept by amount and replayed however old they are, and a repeat of anything
that is still given up waits for the pages (d344682). The same seeds were then run again.

That fix gets the reports on air, which is all that the tap can see. A separate check, which asks a terminal, then found
that after an outage of the uplink terminals had already abandoned the gap, and needed up to 51 s to reload.
The sender went on with its newest reports when the air returned, and the replay came only with the next handover. Holding
the newest reports back would have left every terminal stale whenever the monitors alone were deaf. So the beacon now says
that a replay is to come, and terminals wait up to 12 s for it (141303b). The same seeds then kept the promise.

## Slow, though right

- **Takeover storms.** Five full-size runs on a machine with 120 to 150 runnable threads each had about 300 takeovers, of
  which 11 to 18 followed a fault. They refused 12% to 24% of the updates, and most whole-record reads never finished.
  One with 40 runnable threads had 11 takeovers. The timeouts now stretch on a machine that keeps stalling (2f08093).
- **A broadcaster cut from the air alone** was the slowest single fault, at 1.2 to 2.1 s in the first runs, because
  nobody can tell until the monitors' patience has run out. Once every terminal's cache was dropped with it.
- **Some starved runs answered almost nothing**, though they ended healthy: one answer in 240 s on ten terminals. The air
  carried about 40% of its rate, takeovers came every 15 s, and waiting reads filled the small caches. Which of those kept
  the prices from arriving was not found out.

## What was learned about the method

- The first eight runs checked no answer at all: with plain pages the cycle was over 300 s. They showed zero violations.
  The script now fails a run that has no answers.
- A standing portfolio that is read every 10 s is seldom read inside a one-second fault. The script reads it every 0.5 s.
- One fault at a time, with the servers back before the next, is what the promises assume, but it is gentle. Starving the
  machine found more than the planned faults did.

## Every batch before the last

These ran on one oversubscribed 32-core machine. Load is the one-minute load average.

| Commit | Size | Load | Runs | Faults | Answers checked | Outcome |
|---|---|---|---|---|---|---|
| ebd62d7 | 0.05 | 60 | 8 | 246 | 0 | No violation, but uncompressed pages were too slow for any read to finish. |
| 152edd4 | 0.05 | 60 | 8 | 231 | 2,130 | No violation, all healthy. |
| 9a7706a | Full | 120 to 150 | 5 | 168 | 21,870 | No violation, all healthy. |
| 5ff79cf | Full | 40 | 1 | 17 | 257 | No violation, healthy. |
| 5ff79cf | Full | 110 | 1 | 1 | 4,578 | **P5 broken once.** Fixed in 2c1fdac. |
| 90624ed | 0.05 | 500 to 1,000 | 8 | 30 | 1,080 | **P1 broken in five.** Fixed in d344682. Seven were unhealthy. |
| 429361a | 0.05 | 350 to 750 | 13 | 107 | 10,741 | No violation. In four, the servers were not all back within two minutes. Those and two more checked no answer. |
| 429361a | 0.05 | 220 to 260 | 4 | 65 | 3,219 | Those four seeds again, with fewer runs at a time: no violation, all healthy. One checked only 3 answers. |
| 429361a | Full | 350 to 750 | 2 | 10 | 767 | No violation, apart from a false alarm of the checker's that has been mended. In one, the servers were not all back within two minutes. |
| da83623 | 0.05 | 130 | 1 | 19 | 1,878 | The seed with 3 answers, run alone: no violation, healthy. |

The last batch had machines to itself, and all 35 runs ended healthy. So the unhealthy endings above look like starvation.

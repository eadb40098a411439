# Three losses against 0.6.0, traced

The last comparisons before 0.7.0 showed slower updates on `memo`, takeovers with no fault on `consolidated`, and slow prices in its burst. The runs here had three to nine cores of a busy machine.
They show causes, and are no figures for the release.

## Send to readable on `memo`

The median was 104 ms against 74, where both builds had taken about 33. We first looked for the change in the broadcaster, among the commits between the two comparisons. It was not there.

Above eight terminals to a core, the bench has nine in ten wait for no version. A hundred terminals pass that on 12 cores and not on 16, and the 70 of `brief` did not.
A terminal at which nobody waits for a version takes its reports every 100 ms while a read waits for pages, and otherwise every 250 ms. A read takes them itself before it answers, so no answer is the older for it.
Since 002a3602, a read that is far from its end leaves the terminal at the slower pace. These are the shares of time, with 80 terminals on nine crowded cores, in one run each.

| Between two readable versions, at those nine in ten | 60 to 150 ms | 150 to 320 ms |
|---|---|---|
| 0.6.0 | 46% | 32% |
| 22a01a47 | 19% | 57% |

So the 74 ms fit about 24 to reach the terminal and half of 100. It also fits that terminals took little more than half of the processor time in that comparison.
The bench now gives `awaited_age_ms` too, from only the terminals that wait. `age_ms` is as it was, so that it still compares with earlier releases.

With six terminals that all wait, `memo` took 28.4 ms at the median and 78 at p99, in one run of 35 s. **The targets of 22 and 40 ms are still missed.**

| Stage | Median, ms |
|---|---|
| From sending to the version's stamp, of which 12.5 is the wait for the next version | 16.2 |
| From the stamp to the report's first block on the link: planning and the commit | 4.0 |
| The rest of the report, at the link's rate | 2.8 |
| From its last packet until it is readable, less the link's delay, with the workload's jitter of up to 2 ms | 4.5 |

The median needs versions closer together, which [lengthens reads beyond the cache](server-peak.md#versions-closer-together). The p99 was 49 ms away from gaps.
The workload loses 0.8% of the time in bursts of 30 ms on average, so its p99 is largely the weather's.

## Takeovers with no fault

    kestrel-lab generate consolidated --out W --scale 0.25 --seconds 95 --tail-seconds 10 --terminals 5
    kestrel-lab bench W --skew-ms=100

We shrank the sockets' buffers with the scale, and logged every place where a numbered packet can go missing. We suspected the send queue, which drops what has waited too long, and the monitors' own sockets.
Neither dropped a packet before the handover below. The socket of the bench's link did, once in an ordinary run. It holds some tens of milliseconds of a fast link, and its thread had no more priority than the servers' pools.

At full size that one thread has four times the work, so we lowered its priority. Five seconds later the air moved, for the same reason as at full size.
Over 0.4 s the monitors had heard 2,329 of 3,431 packets of the air, and 51 of 53 probes, though all had passed through that one socket. The air comes in bursts, which is when a queue is full, and small probes come evenly.

The link's thread now asks for real-time priority, as the sender does. These runs have a tenth of the scale, three cores, and that thread at a niceness of 10, in turns.

| The link's thread | Overflows | Takeovers | Breaches of P5 that the checker counted |
|---|---|---|---|
| Ordinary | 329, 196 | 38, 25 | 17, 12 |
| Real-time | 0, 0 | 0, 0 | 0, 0 |

Most of the takeovers that were logged there were for silence, since the starved link also delayed the air. No answer was wrong, and [the breaches are the checker's errors](#the-breaches-of-p5).

**That the takeovers at full size had this cause is an inference.** It fits the two on [separate machines](three-sites.md#the-answer), where the uplink's socket lost packets whoever sent.
The servers are unchanged in this: a queue that all uplinks share and that overflows can still cost a planned handover.

| Option for the servers | Verdict |
|---|---|
| Count the lost air in time at the link's rate, and not as a share | It would have spared that handover. But a feed that leaves its link mostly idle could never lose enough to leave the rain. Not built. |
| Want loss in both halves of the compared span | One burst is dated over about 100 ms of flows, so it falls in both halves of some span. Not built. |
| Ignore loss that spares probes | An uplink's own congested queue looks the same, and is a reason to move. |

Reading the code showed two more faults, which no run met. A monitor dated its own drops by the start of the round that found them, so those of a slow round were blamed on the uplink.
And an old packet of a new flow could move that date back. Both are mended. The bench also counted as missed whatever overflowed after its link had stopped, which was over 1,000 packets in runs that had lost none.

## The breaches of P5

The starved runs had 34 findings that a terminal "missed a version and opened no gap": 5 at a quarter of the scale, and the 17 and 12 above. We judged their recordings again, got the same counts,
and laid each finding beside the tap's record and the terminal's own events. **None shows a terminal that served through a gap.** All come from `Judge::unnoticed_gaps`, for two reasons.
The rule that looks for answers in an open gap found none.

**In 28, the terminal did open the gap, and the checker credited it to the wrong step.** `LogReader` marks only the first `Readable` after a gap's event as `after_gap`.
But a terminal of several channels also announces `Readable` when the set of live channels changes, and a mended channel's reports may be held back until the slower channels have theirs.
So a step that stays below the missed version uses up the mark, and the step that crosses it has none. This is terminal 4 on channel 5, in the run with 12. Times include the link's delay.

| Time, s | Event |
|---|---|
| 10.930 | The terminal opens a gap on the channel. |
| 11.256 | Version 321 arrives. The link has lost 320. |
| 11.818 | Version 320 arrives, aired again. |
| 11.821 | The gap closes, repaired. |
| 11.843 | Version 319 is announced again, and takes the mark. |
| 12.012 | Version 331 is readable. The checker sees that 320 came long after 321, and no mark. |

In all 28 the gap was open before a later version arrived, or within 46 ms of it. It ended between 2 ms before and 59 ms after the checker's own time for the repair, and was recorded as repaired.
No answer touched the channel between that arrival and that time. The runs had under 1,000 answers each, so the gaps' times are the stronger evidence.

**In 6, the terminal had the version sooner than the checker thought possible.** `AirRecord::repairable` counts only the sums that aired from `first_seen` on, which is when the tap first heard that version or a later one.
That assumes a tap that loses nothing. Here the link had lost the report before the tap, so `first_seen` was the next report's time, and the sums just before it were left out.
In each of the six, a sum of that section had aired 2 to 45 ms before `first_seen`, and the terminal lost neither it nor the frame that vouches for it.

In five of them the tap's own solver rebuilt the version from such a sum, in time for the terminal's step. In the sixth the sum came 5 ms before the block that showed the hole, so the tap had dropped it as needless.
The terminal opened a gap on that block, and resumed prices 15 ms later. We infer that it read the two in the other order, since sums come on another port than reports. Its record does not say which sums it used.

**The checker is unchanged,** so it can report these again. The second error needs a link that loses packets, which `missed_by_the_link` shows.
The first needs only several channels and a repair that takes over about 250 ms: in one of the 28, the terminal's own weather had taken the version.
A mark that simply lasted longer would excuse real misses. The strict mend is to ask, for each missed version, that a gap of its channel and section covered the time until its repair.

## Prices in the burst

At a quarter of the scale, three reads of new prices from 87 s on took 2.1 to 2.7 s. Their terminals had no gap, kept up with the versions, and used a tenth of a core. So we were wrong to suspect the backlog or the decoding.
They had evicted pages of prices. Memory went to the reports of all channels before the prices of any, so the busy channel's reports pushed out the quiet ones' prices.
The order was the same in 0.6.0, which took only a third of the burst.

These runs have a tenth of the scale and three cores. Each has only seven new reads of prices and nine of whole records. The last column is from runs with a tail of 45 s.

| Who gets memory first | Pages of prices evicted | The slowest new prices, s | Whole records: median in s; unanswered |
|---|---|---|---|
| Reports, as it is, in five runs | 21,000 to 29,000 | 2.9, 9.9, 7.5, 4.9, 6.3 | 35; some, in two of five terminals |
| Prices, in one run | 387 | 0.28 | Not measured |
| Prices, where they all fit in half of the room (53c685f9), in one run | 9,400 | 1.5 | 53; some, in two of five terminals |

**The order stays as it is.** The second row could leave a small, busy channel no room to mend its reports. The third gave up a gap where its pair gave up none, and its whole records were slower.
One pair cannot tell that from chance, and a whole record that loses a turn costs more than these prices gain. It is worth three pairs at full size.

## Memory

**Neither rise was traced.** At a tenth of the scale, the largest server peaked at 1.23 to 1.27 GB in four runs, against 1.43 for 0.6.0 in one, though it took more of the load. So the rise at full size did not show.
The four small terminals peaked at 27 to 33 MB against 25 to 27, and most of that difference was there before the burst.

# The journal

Each entry records one design decision: the problem, the options with their figures, what failed, and why we chose as we
did. An entry describes the code as it was then, and its figures hold for the commit and the machine that it names.
[The manual](../README.md#the-manual) describes the product as it is.

Start with [the job and the baseline](job-and-baseline.md), and then [the flat disks](flat-disks.md).

## The schedule and the cache

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [job-and-baseline](job-and-baseline.md) | Compress until the market fits the cache. The wait for whole records fell from 414 s to 0.15 s. | |
| [flat-disks](flat-disks.md) | Air two flat disks, and let the terminal evict what airs next. The wait grows in proportion to what does not fit, where it had a cliff. | When to recode, by recoding |
| [recoding](recoding.md) | Recode pages whenever that keeps others in the cache. `wide` at 30,000 updates a second fell from 0.56 s to 0.03, and a burst from 2.1 s to 0.6. | |
| [announced-cycle](announced-cycle.md) | Announce only the cycle that was measured. It was up to 6.2 times the real one, and is now within 1.25. | |
| [starved-reads](starved-reads.md) | Spend idle air on repair, and let range reads and added fields finish. A small feed is back 0.6 s after a 10 s fade, where it took 3 s. | |
| [late-pages](late-pages.md) | Log the edits of what a read lacks, and follow its pages of keys. Reads now end in a cache that is smaller than the reports behind a page. | |
| [old-values-share](old-values-share.md) | Rank the trails of snapshots, and queue only a short burst's old values. Reads that follow keys end with no old values, and half as many snapshots abort in a burst. | |
| [mechanisms](mechanisms.md) | Switch off ten mechanisms in turn, and delete the loop of old values. Turn prices faster where memory is to spare: from power-on, `market` has them in 6.5 s, where it took 10.6. | |
| [expected-wait](expected-wait.md) | Forecast a read's wait from one curve for every loss. A forecast of 84 s for a wait of 10 s became 10 s. | |
| [report-ring](report-ring.md) | Keep reports as they aired, in place of a log for each page. `wide` came to fit, and its wait fell from 11 s to 0.08 s. | Its policy, by flat-disks |
| [old-versions](old-versions.md) | Air every old value by version. A snapshot of two steps no longer waits 34 s for a mark. | When they air, by flat-disks |
| [periods](periods.md) | Search for the periods that minimise one cost. It replaced 0.1.0's constants. | flat-disks |
| [disks](disks.md) | Let the broadcaster forecast the terminals' caches. This was 0.1.0's schedule. | periods |
| [disks-compared](disks-compared.md) | Keep several disks and not one. They won first reads by 15 to 20%, and a cold watchlist by 4.8 s to 18. | flat-disks |
| [terminal-cache](terminal-cache.md) | Keep pages as they aired, with a log beside each. This was 0.1.0's cache. | report-ring |
| [page-logs](page-logs.md) | Write edits in sequence. A terminal went from 6.3% of a core to 3.6%. | report-ring |
| [price-layout](price-layout.md) | Keep prices compressed and not bit-packed. Packing would have cost the main wait 2 s. | Its logs, by report-ring |

## Compression

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [page-coding](page-coding.md) | Code pages with trained context trees and rANS: 25 bytes a record, where zstd takes 57. | Its decoder, by lockstep |
| [lockstep](lockstep.md) | Decode 64 segments side by side. 500 whole records of `wide` take 8 to 9.5 ms, where they took 23 to 26. | |
| [lockstep-encoding](lockstep-encoding.md) | Encode the numbers of 64 segments side by side. A ticking page of `wide` is recoded in about 60 µs, where it took 260. | |
| [report-coding](report-coding.md) | Fit a code to each report, with differences. An update takes 10.7 bytes. | Its layout, by seekable-reports |
| [seekable-reports](seekable-reports.md) | Code reports so that a reader can seek its records. A seek is four to five times quicker, in no more bytes. | |
| [field-groups](field-groups.md) | Split unplaced fields into ticking and descriptive. For 1% more bytes, the descriptive ones survive an outage. | |
| [key-ranges](key-ranges.md) | Make a page a range of keys. After a year of listings it takes half the bytes of dense ids. | |

## The link

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [repair](repair.md) | Repair gaps with an erasure code and not looping disks. A watch is live for 89% of a storm, against 55%. | |
| [page-code](page-code.md) | Protect pages with a sliding code whose memory is the cache. `brief` in its own weather went from 169 s to 52. Interleaved blocks lost (fb51efe). | |
| [report-rows](report-rows.md) | Send a large report as rows of its repair code, and size windows for a fade. With the pages' new code, `sealed` ends in 163 s at 7% loss, where it never did, and a fade inside a burst costs `market` 1.9 s, not 24. | |
| [report-blocks](report-blocks.md) | Make one log entry one report, finished before the next begins. That ended 0.85 gaps a second. | Its second chance, by repair, and large blocks, by report-rows |
| [bulk-blocks](bulk-blocks.md) | Salvage frames from damaged blocks, so that reads still end at 10% loss. | page-code |
| [blocks-and-signatures](blocks-and-signatures.md) | Sign blocks and not packets. Receiving takes 0.8% of a core, where signatures alone would take 20%. | |
| [pacing](pacing.md) | Queue 1 ms of packets. A modulator's queue of 16 KB loses almost none, where it lost 39%. | Its short queue, by sending-ahead |
| [sending-ahead](sending-ahead.md) | Make packets 30 ms ahead, and let reports overtake them. A busy machine sends 39.7 Mbit/s, where it sent 35.9. | |

## The terminal

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [terminal-threads](terminal-threads.md) | Drain the socket on a timer, with no callbacks. That halved the processor time. | Its timer, by listening |
| [listening](listening.md) | Drain on demand, and drop pages when late. It gained little, and 1,000 terminals still do not fit 32 cores. | |
| [untracked-reads](untracked-reads.md) | Answer a one-off read without tracking it. With that day's other changes, 500 whole records went from 20 ms to 7 at the median. | |
| [read-tails](read-tails.md) | Let a drain of pages give way to a caller. The p99 of one key fell from 8.7 ms to 1.1, and that of 500 records from 12 to 5.5. | |
| [answer-order](answer-order.md) | Pass every answer through one last check. Overlapping answers keep their order, and none leaves during a gap. | |
| [terminal-time](terminal-time.md) | Count lateness as age, and forgive only drift. A link that is 14 s late no longer passes as fresh. | |
| [arrival-time](arrival-time.md) | Drop packets that were queued across a step of the clock, so that old ones never look new. | |
| [daemon](daemon.md) | Serve HTTP with Beast and a thread for each call. It serves 1,000 pollers, where it served 96. | |
| [saved-portfolios](saved-portfolios.md) | Give each tab its own saved copy of a portfolio, so that no tab can change or delete another's. | |
| [holdings-and-http](holdings-and-http.md) | Refuse or flag a doubtful file, and write JSON directly. An answer takes 0.1 ms to write, where it took 0.9. | Its HTTP server, by daemon |
| [holdings-accounting](holdings-accounting.md) | Call a total complete only when every row is explained. 21 of 22 misleading files had passed as complete. | |
| [holdings-doubts](holdings-doubts.md) | What the reader does not understand is a doubt, unless the file's figures bear the reading out. | |

## The servers

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [sequencing](sequencing.md) | Put every batch's outcome in the log. Through 16 takeovers, none of 27,370 batches was left in doubt. | |
| [admission](admission.md) | Admit batches by the bytes that really air. That ended five ways for legal input to stop the feed or starve a publisher. | |
| [front-door](front-door.md) | Keep many batches in flight on a connection: 134,000 plain writes a second, where waiting for each gives 40. | |
| [takeover](takeover.md) | Make sending a lease of 300 ms. Failover takes about 0.6 s and keeps the cycle's place. | Its bookmark, by flat-disks |
| [replicated-log](replicated-log.md) | Keep the log in etcd, and resend every 70 ms. Losing its leader costs 0.3 s, and not etcd's timeout of 5 s. | |
| [disk-rule](disk-rule.md) | Trust no disk at any start, so that a rolled-back disk cannot lose acknowledged writes. | |
| [feed-time](feed-time.md) | Keep a clock that can go back, under a stamp that cannot. A feed recovers from wrong clocks by itself. | |
| [keys-and-sites](keys-and-sites.md) | Remember the highest key and lineage, so that a server which terminals would ignore refuses writes. | |
| [lone-server-forks](lone-server-forks.md) | Begin a lineage at each start of a lone server, so that an old disk never mixes two histories. | |
| [store-speed](store-speed.md) | Prefetch in a flat directory. An update takes 2.9 µs, where it took 6.9. | |
| [growth](growth.md) | Share each step of a large version among threads. The feed carries 200,000 updates a second, where it carried 142,000. | |
| [server-speed](server-speed.md) | Overlap only what needs no planned state, and hold no large report back. The engine now keeps up until the link is about full. | |
| [server-peak](server-peak.md) | Checkpoint without copying the store, and keep versions 25 ms apart. At ten times the rate an update is readable in about 0.1 s at p99, through a checkpoint too. | |
| [server-core](server-core.md) | Move the server's decisions into a core without I/O, so that one simulation runs from a batch to an answer. | |

## Operating

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [plan](plan.md) | Size a feed by running the real broadcaster on its file. The forecasts came within about a tenth of the grid's medians. | |
| [feed-health](feed-health.md) | Judge health in one function, so that every page, metric and command agrees. | |
| [revocation](revocation.md) | Commit revocations, so that old settings cannot revive a credential. | |
| [schema-changes](schema-changes.md) | Rebuild a feed under its old identity, so that terminals need no new file. | |
| [importing](importing.md) | Refuse what has two readings, and load by comparing with the feed. A load resumes with no saved state. | Its ledger, by unfinished-loads |
| [unfinished-loads](unfinished-loads.md) | Make a load one version, or mark each answer. One roll had given 108 unmarked mixed answers, and now gives none. | |

## Checking and measuring

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [checker](checker.md) | Judge a recording with a model that shares no code. An answer costs 0.5 KB to record. | |
| [simulation](simulation.md) | Run the shipped cores under seeded faults. It found a wrong value, a step back and starved reads. | Its stand-in servers, by server-core |
| [checkers-restored](checkers-restored.md) | Judge by what a terminal could have had, without knowing the erasure codes. The cycle of `sealed` is judged again, and the seeds meet a wrong answer that they had been too small for. | |
| [fault-runs](fault-runs.md) | Make faults on real processes. They found breaches of P1 and P5. | |
| [planted-bugs](planted-bugs.md) | Plant one bug for each defence. Before that, 7 of 16 bugs passed the unit tests and the simulation. | |
| [test-suite](test-suite.md) | Overlap the test stages and give the fuzzers their own build. A sanitized test takes half the time. Run whole, 12 planted bugs had come to survive. | |
| [dependencies](dependencies.md) | Check each assumption against the library's source. | On etcd 3.5, by disk-rule |
| [workloads](workloads.md) | Freeze workloads that do not happen to fit, so that no design learns one market's shape. | |
| [grid](grid.md) | Measure 66 cells in simulated time. It showed that 0.2.0 waited over 20 s in a burst. | |

## Measurements of earlier releases

These pages were part of the manual of 0.2.0. Their commands and figures describe that release or the one before, as
each says.

| Page | What was measured |
|---|---|
| [performance](measured/performance.md) | 0.2.0 against 0.1.0, large reads, and 1,000 terminals on one machine |
| [weather](measured/weather.md) | Gaps, fades, steady loss, overload, and the share of the air for old versions |
| [growth](measured/growth.md) | 0.2 to 20 million records, and 2,000 to 200,000 updates a second |
| [fault-runs](measured/fault-runs.md) | Failover under each kind of fault |
| [separate-machines](measured/separate-machines.md) | Power loss and cuts on up to 24 machines |
| [crowd](measured/crowd.md) | 300,000 modelled terminals |
| [timings](measured/timings.md) | Publishing, importing, backups, the APIs, the log, the store, udpcast and the audit's counts |

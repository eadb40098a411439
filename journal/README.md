# The journal

Each entry records one design decision: the problem, the options with their figures, what failed, and why we chose as we
did. An entry describes the code as it was then, and its figures hold for the commit and the machine that it names.
[The manual](../README.md#the-manual) describes the product as it is.

Start with [the job and the baseline](job-and-baseline.md), then [the flat disks](flat-disks.md), and [where the time goes](where-the-time-goes.md).

## The mending of 0.7.0

| Entry | Decision |
|---|---|
| [airing-what-is-remembered](airing-what-is-remembered.md) | Air a version only once a majority remember it. |
| [whose-memory-it-is](whose-memory-it-is.md) | Tie a server's memory to the run and the disk that made it. |
| [frozen-for-a-rebuild](frozen-for-a-rebuild.md) | Freeze the old feed during a rebuild, and carry its state whole. |
| [named-delivery](named-delivery.md) | Have a relay name what it has repeated, and send again what is owed. |
| [origins-of-values](origins-of-values.md) | Note what the files last said of each written value, and load a price with its terms. |
| [tape-positions](tape-positions.md) | Let a follower's position remember enough for exact notices after a restore. |
| [dates-of-holdings](dates-of-holdings.md), [known-costs](known-costs.md) | Say which side of a split the holdings are on, and show a gain only when its cost is known. |
| [offered-releases](offered-releases.md) | Let the feed's log say which release sites may install. |
| [quicker-failures](quicker-failures.md), [changed-tests-0.8.0](changed-tests-0.8.0.md) | Show a failed test early, and account for each test that changed. |
| [shedding](shedding.md) | Shed work only while a backlog of pages grows, and skim before dropping. |
| [intake-time](intake-time.md) | A terminal's profile is flat and waits for memory. Two changes saved 3%, and five others failed. |
| [shared-holes](shared-holes.md) | Have the monitors name the rows that they all lack, and send just those again. |
| [stalled-servers](stalled-servers.md) | Knock at a silent broadcaster, and bear the stalls that its successors have too. |
| [going-on-with-sums](going-on-with-sums.md) | Keep a takeover's setback, since terminals close their decoders at a new epoch. |
| [shares-of-the-air](shares-of-the-air.md), [every-megabyte](every-megabyte.md) | Work out the least that each share of the air and of the cache needs. Size the repair of fades by bursts alone. |
| [price-floor](price-floor.md) | Keep a floor of the cache for every channel's prices. |

## Format 4, channels and seats

| Entry | Decision |
|---|---|
| [servers-in-the-log](servers-in-the-log.md) | Change the list of servers by one name at a time, in one commit, once a majority have stored the last. |
| [supervisor-core](supervisor-core.md) | Keep the state and decisions of a supervisor in a core, and run that against modelled disks and a modelled etcd. |
| [memory](memory.md) | Prove a disk after a crash by a record in the machine's memory, and let a majority of proved voters go on. |
| [remaining-stops](remaining-stops.md) | Say of each stop of the feed how it was cured, why it cannot be, or what was tried. |
| [servers-own-authority](servers-own-authority.md) | Have the servers trust an authority of their own, with the feed's key and a random name, and draw it anew to shut former servers out. |
| [what-a-backup-must-not-decide](what-a-backup-must-not-decide.md) | Keep secrets out of backups, take serials from the clock, and ask for the channels and deadlines that a backup cannot know. |
| [sites-under-load](sites-under-load.md) | Have the kernel drop a member's dead links, start a learner again after its snapshot, and stop probing a quorum that has stopped. |
| [entitlements](entitlements.md) | Encipher finished packets, under keys that need both a weekly secret and one that leaves out recent cut-offs. |
| [channels](channels.md) | Make each channel a small feed that shares the log, the versions and the link, and split a running feed with no cursor in the log. |
| [files-and-upgrades](files-and-upgrades.md) | Air files in a flow that terminals skip, and install releases side by side, with a trial that ends with its installer. |
| [tuners](tuners.md) | Hold quick channels under a ceiling, cut each read by channel, and tell a busy channel from a late carrier. |

## The schedule and the cache

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [job-and-baseline](job-and-baseline.md) | Compress until the market fits the cache. The wait for whole records fell from 414 s to 0.15 s. | |
| [flat-disks](flat-disks.md) | Air two flat disks, and let the terminal evict what airs next. The wait grows in proportion to what does not fit, where it had a cliff. | When to recode, by recoding |
| [live-code](live-code.md) | Air what is far beyond the cache as one code that reports patch. `brief` waits 48 s where pages wait 53, and 67 s at 20% loss, where they fail. | no-live-code |
| [live-code-by-default](live-code-by-default.md) | Let the planner choose the live code, and account for the air and the cache. `brief` waits 44 s at the median and 48 at worst, from 52. | no-live-code |
| [reports-before-pages](reports-before-pages.md) | In a full cache, give up unsolved pages before the reports that repair needs. At 15% loss all of 48 reads end, where half did. | |
| [no-live-code](no-live-code.md) | Delete the live code. It suited only records like `brief`'s, though it bore fades better than pages do. | |
| [valued-groups](valued-groups.md) | Keep all that a valuation reads, and let no total wait for a name that is only shown. | |
| [log-of-rows](log-of-rows.md) | Keep pages in the rows that brought them, and work sums out only for a hole. `wide` fell from 2.1% of a core to 1.9%, which misses the aim of 1.5%. | |
| [waiting-snapshots](waiting-snapshots.md) | Cap the reports that a waiting snapshot holds, and take records back from their pages' own versions. A scan of all of `market` now ends. | |
| [least-cache](least-cache.md) | Refuse a cache without room beside the models, and a watch that cannot keep its reserve. No saving was deleted. | |
| [recoding](recoding.md) | Recode pages whenever that keeps others in the cache. `wide` at 30,000 updates a second fell from 0.56 s to 0.03, and a burst from 2.1 s to 0.6. | When to recode, by ring-cuts |
| [ring-cuts](ring-cuts.md) | Cut from old reports the chunks whose pages have aired again, and recode only in bursts. A market that only just fits fell from 5 or 6% of a core to 1.4%. | Where prices are recoded, by terminal-costs |
| [price-stall](price-stall.md) | Let prices pass slower calls, and wake on the reports' socket. Their longest wait in an overload fell from 4.75 s to 0.39. | What it left, by terminal-costs |
| [terminal-costs](terminal-costs.md) | In a flood of reports, keep pages ahead of snapshots: whole records fell from 29 s to 31 ms. Cheaper cuts and sums save about a tenth of the core's time. | |
| [quick-valuations](quick-valuations.md) | Note the changes of valued groups as reports come, decode ids with vectors, and value at once without names that are not cached. | |
| [cached-reads](cached-reads.md) | Value a new portfolio by one read and one reading of its file, and index only the reports that reads keep searching. A valuation fell from 36 ms to 15. | |
| [first-reads](first-reads.md) | Give keys handles, which halve a read of prices, and evict a desk's own market last. | |
| [announced-cycle](announced-cycle.md) | Announce only the cycle that was measured. It was up to 6.2 times the real one, and is now within 1.25. | |
| [starved-reads](starved-reads.md) | Spend idle air on repair, and let range reads and added fields finish. A small feed is back 0.6 s after a 10 s fade, where it took 3 s. | |
| [late-pages](late-pages.md) | Log the edits of what a read lacks, and follow its pages of keys. Reads now end in a cache that is smaller than the reports behind a page. | |
| [declared-link](declared-link.md) | Size the sums of whole records for the declared link, and protect prices in any weather. `memo` fell from 64 s to 47. | |
| [lost-turns](lost-turns.md) | Go back at a takeover, keep the ring for late repairs, and foresee what kept names evict. The p99 of `memo` fell from 92 s to 51. | |
| [near-the-cache](near-the-cache.md) | List each field's words, and gather links while a snapshot waits. `registry` fell from 10 s to 5.4, and from 20 s where reads follow links. | |
| [reversible-reports](reversible-reports.md) | Air differences and masks, which a snapshot can undo. `brief` fell from 52 s to 46, and no snapshot aborted in a burst, where up to half had. | |
| [old-values-share](old-values-share.md) | Rank the trails of snapshots, and queue only a short burst's old values. Reads that follow keys end with no old values, and half as many snapshots abort in a burst. | |
| [mechanisms](mechanisms.md) | Switch off ten mechanisms in turn, and delete the loop of old values. Turn prices faster where memory is to spare: from power-on, `market` has them in 6.5 s, where it took 10.6. | |
| [expected-wait](expected-wait.md) | Forecast a read's wait from one curve for every loss. A forecast of 84 s for a wait of 10 s became 10 s. | |
| [report-ring](report-ring.md) | Keep reports as they aired, in place of a log for each page. `wide` came to fit, and its wait fell from 11 s to 0.08 s. | Its policy, by flat-disks |
| [old-versions](old-versions.md) | Air every old value by version. A snapshot of two steps no longer waits 34 s for a mark. | When they air, by flat-disks. Which air, by reversible-reports. |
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
| [air-format-4](air-format-4.md) | Air rows behind one-packet seals, with one kind of sum, and twice as many. `brief` in bursts of 200 ms went from 129 s to 54. | |
| [blocks-and-signatures](blocks-and-signatures.md) | Sign blocks and not packets. Receiving takes 0.8% of a core, where signatures alone would take 20%. | Its parity, by air-format-4 |
| [pacing](pacing.md) | Queue 1 ms of packets. A modulator's queue of 16 KB loses almost none, where it lost 39%. | Its short queue, by sending-ahead |
| [sending-ahead](sending-ahead.md) | Make packets 30 ms ahead, and let reports overtake them. A busy machine sends 39.7 Mbit/s, where it sent 35.9. | |

## The terminal

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [terminal-threads](terminal-threads.md) | Drain the socket on a timer, with no callbacks. That halved the processor time. | Its timer, by listening |
| [listening](listening.md) | Drain on demand, and drop pages when late. It gained little, and 1,000 terminals still do not fit 32 cores. | Its timer for versions, by price-stall |
| [untracked-reads](untracked-reads.md) | Answer a one-off read without tracking it. With that day's other changes, 500 whole records went from 20 ms to 7 at the median. | |
| [read-tails](read-tails.md) | Let a drain of pages give way to a caller. The p99 of one key fell from 8.7 ms to 1.1, and that of 500 records from 12 to 5.5. | |
| [answer-order](answer-order.md) | Pass every answer through one last check. Overlapping answers keep their order, and none leaves during a gap. | |
| [terminal-time](terminal-time.md) | Count lateness as age, and forgive only drift. A link that is 14 s late no longer passes as fresh. | |
| [arrival-time](arrival-time.md) | Drop packets that were queued across a step of the clock, so that old ones never look new. | |
| [daemon](daemon.md) | Serve HTTP with Beast and a thread for each call. It serves 1,000 pollers, where it served 96. | |
| [saved-portfolios](saved-portfolios.md) | Give each tab its own saved copy of a portfolio, so that no tab can change or delete another's. | |
| [holdings-and-http](holdings-and-http.md) | Refuse or flag a doubtful file, and write JSON directly. An answer takes 0.1 ms to write, where it took 0.9. | Its HTTP server, by daemon |
| [holdings-accounting](holdings-accounting.md) | Call a total complete only when every row is explained. 21 of 22 misleading files had passed as complete. | By holdings-by-layout |
| [holdings-doubts](holdings-doubts.md) | What the reader does not understand is a doubt, unless the file's figures bear the reading out. | By holdings-by-layout |
| [holdings-by-layout](holdings-by-layout.md) | A complete total follows from the standard format or a confirmed layout. The reader knows no words, and a separate proposer guesses. | |
| [supplied-signs](supplied-signs.md) | Let a sign that the file does not show hold only for the amount that was shown, and refuse a date of holdings in the future. | |
| [choices-by-portfolio](choices-by-portfolio.md) | Save the whole layout for one portfolio, which its owner can name, and share only what columns and titles mean. | |
| [profit-and-splits](profit-and-splits.md) | Take costs and the holdings' date only as they are declared, and save a portfolio's text for spreadsheets. | |
| [time-and-sales](time-and-sales.md) | Keep a tape as ordinary records with no other state, and follow it with a moving watch. | |
| [shared-terminal](shared-terminal.md) | Attach programs to one terminal, and keep their watches in shared memory. A new program answers in 6 ms, and a watch in 1 to 28 µs. | |

## The servers

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [old-answers](old-answers.md) | Date a daemon's lines and a publisher's signs of life by what is proven, store heirs, keep a scan on one server, and take the seats' day back only by a list. | |
| [sequencing](sequencing.md) | Put every batch's outcome in the log. Through 16 takeovers, none of 27,370 batches was left in doubt. | |
| [runs](runs.md) | Let only the log create a run of numbered batches, and evict without a walk. A flood of names had stopped the feed for 25 s. | |
| [admission](admission.md) | Admit batches by the bytes that really air. That ended five ways for legal input to stop the feed or starve a publisher. | |
| [front-door](front-door.md) | Keep many batches in flight on a connection: 134,000 plain writes a second, where waiting for each gives 40. | |
| [closed-connections](closed-connections.md) | A batch overwrites another connection's write only if its own connection was open after that was sent. | In part, by [lanes](lanes.md) |
| [takeover](takeover.md) | Make sending a lease of 300 ms. Failover takes about 0.6 s and keeps the cycle's place. | Its bookmark, by flat-disks |
| [replicated-log](replicated-log.md) | Keep the log in etcd, and resend every 70 ms. Losing its leader costs 0.3 s, and not etcd's timeout of 5 s. | |
| [disk-rule](disk-rule.md) | Trust no disk at any start, so that a rolled-back disk cannot lose acknowledged writes. | |
| [restore-consent](restore-consent.md) | Let a restore discard only what had been acknowledged when its command ran, and keep a copy of that. | Its rule, by restore-at-once |
| [restore-at-once](restore-at-once.md) | Have a restore act on the running servers, so that no clock decides what it discards. | |
| [sites-and-silent-voters](sites-and-silent-voters.md) | Acknowledge what two sites hold, judge a disk by its own syncs, and remove silent voters, so that a restart after a loss needs no operator. | |
| [impossible-promises](impossible-promises.md) | Prove that no program can mend three known issues, and state them as limits. | |
| [limits-and-bugs](limits-and-bugs.md) | Move to the promises only those known issues whose proof a second reader could not break. Six cases stayed bugs. | |
| [feed-time](feed-time.md) | Keep a clock that can go back, under a stamp that cannot. A feed recovers from wrong clocks by itself. | |
| [two-sites](two-sites.md) | Let the smaller of two sites go on with a shorter list of servers, which no disk keeps. | |
| [keys-and-sites](keys-and-sites.md) | Remember the highest key and lineage, so that a server which terminals would ignore refuses writes. | |
| [lone-server-forks](lone-server-forks.md) | Begin a lineage at each start of a lone server, so that an old disk never mixes two histories. | |
| [generation-lineages](generation-lineages.md) | Begin a lineage at each start without a running quorum, so that old disks never mix two histories. | |
| [lineages-on-air](lineages-on-air.md) | Air each lineage's name, site and ancestors, so that terminals keep their caches through a restart of all and never go back to an abandoned site. | |
| [store-speed](store-speed.md) | Prefetch in a flat directory. An update takes 2.9 µs, where it took 6.9. | In part, by [flat-path](flat-path.md) |
| [growth](growth.md) | Share each step of a large version among threads. The feed carries 200,000 updates a second, where it carried 142,000. | |
| [server-speed](server-speed.md) | Overlap only what needs no planned state, and hold no large report back. The engine now keeps up until the link is about full. | |
| [server-peak](server-peak.md) | Checkpoint without copying the store, and keep versions 25 ms apart. At ten times the rate an update is readable in about 0.1 s at p99, through a checkpoint too. | In part, by [lanes](lanes.md) |
| [server-core](server-core.md) | Move the server's decisions into a core without I/O, so that one simulation runs from a batch to an answer. | |
| [overload](overload.md) | Share and save the models, refuse batches behind a hole at once, and keep the air among equally busy servers. With the flat path, a broadcaster takes 2.5 million updates a second, where it took 1.2. | |
| [three-sites](three-sites.md) | On separate machines, five servers at three sites lose nothing with a site's power, and take only half of the consolidated feed, since one entry commits at a time. | |
| [three-regressions](three-regressions.md) | Trace three losses against 0.6.0. Slow updates were idle terminals, needless takeovers come from the bench's starved link, and a burst's reports evict prices, which stays. | |
| [one-broadcaster](one-broadcaster.md) | Do not deal channels to servers, below about nine million updates a second or 2 Gbit/s. | |

## Operating

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [plan](plan.md) | Size a feed by running the real broadcaster on its file. The forecasts came within about a tenth of the grid's medians. | |
| [feed-health](feed-health.md) | Judge health in one function, so that every page, metric and command agrees. | |
| [failing-destinations](failing-destinations.md) | Withhold the monitors' group when no relay can be reached, and hand over to a server whose probes pass. Of 60 acknowledged writes, 60 had missed the relay, and now none does. | |
| [evidence-of-delivery](evidence-of-delivery.md) | Let witnesses and relays vouch only for the stretch that they had whole, and wait for repair or the pages after an outage. Writes that had been 20 to 53 s late behind a destination are now acknowledged only once they can be read there. | |
| [choosing-an-uplink](choosing-an-uplink.md) | Move the air when the same monitors hear another uplink's probes better, and ask witnesses whether they can read. The air leaves the rain in 1.5 s, from 70. | |
| [revocation](revocation.md) | Commit revocations, so that old settings cannot revive a credential. | [publishers-in-the-log](publishers-in-the-log.md) |
| [publishers-in-the-log](publishers-in-the-log.md) | Keep publishers in the log, change them by a command, and count silence from committed entries alone. | |
| [schema-changes](schema-changes.md) | Rebuild a feed under its old identity, so that terminals need no new file. | |
| [importing](importing.md) | Refuse what has two readings, and load by comparing with the feed. A load resumes with no saved state. | Its ledger, by unfinished-loads, and its guesses, by reading-by-source |
| [reading-by-source](reading-by-source.md) | Guess a file's layout once and write it down. The reader only compares. | |
| [unfinished-loads](unfinished-loads.md) | Make a load one version, or mark each answer. One roll had given 108 unmarked mixed answers, and now gives none. | |
| [roll-doubts](roll-doubts.md) | Hold a file against its source's earlier files and the feed's values, in place of lists of words. | By marking-dropped-keys |
| [load-leads](load-leads.md) | Four leads on loads were tried, and showed no bug. | |
| [roll-memory](roll-memory.md) | Keep the set of series for each key, and a note of each source's files, in place of bits in one id. | By marking-dropped-keys |
| [roll-ownership](roll-ownership.md) | Let a roll delete only keys that its own series listed. A doubt keeps them, or refuses the roll. | By marking-dropped-keys |
| [marking-dropped-keys](marking-dropped-keys.md) | Keep declared sources in the log, and mark a dropped key in place of deleting it. | Its grace, by absence-only-marks |
| [absence-only-marks](absence-only-marks.md) | Delete no key for its absence, infer no owner from rights, and refuse a file that ends within a row. | |
| [live-values](live-values.md) | Log the fields that streams write, and let a file set those only when it lists a key. | |
| [prices-declared](prices-declared.md) | Have the operator state the multiplier, the currency and the marks once, and confirm no total without a multiplier. | |

## Checking and measuring

| Entry | Decision, and what it gained | Superseded by |
|---|---|---|
| [checker](checker.md) | Judge a recording with a model that shares no code. An answer costs 0.5 KB to record. | |
| [simulation](simulation.md) | Run the shipped cores under seeded faults. It found a wrong value, a step back and starved reads. | Its stand-in servers, by server-core |
| [checkers-restored](checkers-restored.md) | Judge by what a terminal could have had, without knowing the erasure codes. The cycle of `sealed` is judged again, and the seeds meet a wrong answer that they had been too small for. | |
| [failures-of-0.7.0](failures-of-0.7.0.md) | A thousand random faults with reboots lose no write. It also has the gaps beside moves, bad links and slow disks. | |
| [fault-runs](fault-runs.md) | Make faults on real processes. They found breaches of P1 and P5. | |
| [planted-bugs](planted-bugs.md) | Plant one bug for each defence. Before that, 7 of 16 bugs passed the unit tests and the simulation. | |
| [test-suite](test-suite.md) | Overlap the test stages and give the fuzzers their own build. A sanitized test takes half the time. Run whole, 12 planted bugs had come to survive. | Its schedule, by ci-stages |
| [ci-stages](ci-stages.md) | Check and sanitize each folder as one unit, and keep cores for the tests of real time. clang-tidy takes under a third of the time. | Its schedule, by ci-phases |
| [ci-phases](ci-phases.md) | Give all computing one limit of jobs, and run real servers only after it. Choose checks by the diff, and join the sources of a first build. | |
| [audit-0.3.0](audit-0.3.0.md) | Audit 0.3.0 from outside, and list the checks that it had eased. | Its list, by weakened-checks |
| [weakened-checks](weakened-checks.md) | Put back each check that had been eased, or say why not. Several then showed faults of the product. | |
| [cost-of-fixes-0.4.0](cost-of-fixes-0.4.0.md) | Time the fixes beside 0.3.0. The median acknowledgement is about 5% later. | |
| [changed-tests-0.4.0](changed-tests-0.4.0.md) | Have a second reader judge every changed test and promise. Each of six readings tightened or put back a few checks. | |
| [changed-tests-0.5.0](changed-tests-0.5.0.md) | The same for 0.5.0. Three checks were put back, and three faults that tests had hidden are now stated. | |
| [changed-tests-0.6.0](changed-tests-0.6.0.md) | The same for 0.6.0. Nine looser checks were mended and eight stand. Seven changes of the manual cost users something. | |
| [costs-of-0.5.0](costs-of-0.5.0.md) | Time the redesigns of runs, publishers, sources and restores against 0.4.0. The main number did not move. | |
| [costs-of-0.6.0](costs-of-0.6.0.md) | Time the fixes against 0.5.0. The main number did not move, but the p99 of whole records in `registry` rose from 6.6 s to 8.3. | |
| [dependencies](dependencies.md) | Check each assumption against the library's source. | On etcd 3.5, by disk-rule |
| [workloads](workloads.md) | Freeze workloads that do not happen to fit, so that no design learns one market's shape. | |
| [grid](grid.md) | Measure 66 cells in simulated time. It showed that 0.2.0 waited over 20 s in a burst. | |
| [large-bench](large-bench.md) | Make updates a function of the seed, and model only what was read. The lab offers 3 million updates a second, and the feed takes 104,000 to 142,000. | |
| [The redesigns on a quiet machine](quiet-runs.md) | Full-size runs on real processes, before and after |
| [lanes](lanes.md) | Share a version among lanes, forward plain writes in trains, and commit on demand. A version of 25,000 updates has 10 to 14 ms of serial work, and a write is readable in 10 to 12 ms. | In part, by [engine-costs](engine-costs.md) |
| [maker-of-packets](maker-of-packets.md) | Air a report while it is applied, and turn faster the channels of the terminals that keep least. In simulated time, a 64 MB terminal on `consolidated` waits 10 s, where it waited 21. | |
| [engine-costs](engine-costs.md) | Plan a lane in the order of its ids, send an entry's pieces together, and commit early when pipelined publishers pause. Proposing an update takes 1,740 ns for 2,520, and an entry of 2.4 MB commits in 29 ms for 48. | |
| [flat-path](flat-path.md) | Keep keys and numbers in rows, find them by an index, and pass edits as flat cells. Planning, coding and storing an update take half the time. | |
| [planning-ahead](planning-ahead.md) | Write a version into the store before it commits, plan the next on it, and take it back if the commit fails. Let the window of waiting writes span their way between sites. | |
| [held-back-fixes](held-back-fixes.md) | Hold back the fixes that had not passed CI, and record what failed. They have since come back. | |
| [changed-tests-0.7.0](changed-tests-0.7.0.md) | A second reader's verdict on each test that changed for 0.7.0. | |
| [release-checks-0.7.0](release-checks-0.7.0.md) | What was run before 0.7.0 was released, and what did not hold. | |
| [valuation-bench](valuation-bench.md) | Value portfolios where a workload has rules, and check each total in the model. Charge a sum only with earlier losses. | |
| [searches](searches.md) | Keep a superset of the matching keys with no index, and check it by ordinary reads. | |
| [trading-day](trading-day.md) | Let the operator name the normal statuses, and air closed sessions as a second list. | Where that list airs, by features-in-format-4 |
| [archive](archive.md) | Record the log outside the servers, and rebuild any past version from it. | |
| [features-in-format-4](features-in-format-4.md) | Air closed markets and new rules after the bytes that a terminal of 0.6.0 reads. | |
| [unreleased-work](unreleased-work.md) | Leave the archive, searches and other unreleased work out of 0.6.0. | |
| [holdings-beside-0.4.0](holdings-beside-0.4.0.md) | Run the readers of 0.4.0 and 0.6.0 on 1,970 holdings files. That found one bug, and the 84 that both call complete have the same amounts. | |
| [instrument-files-in-two-releases](instrument-files-in-two-releases.md) | Give the same files of instruments to 0.4.0 and 0.6.0, and compare what each takes. | |

## Bugs

Each file says who found the bug, how it showed, its cause, what was done and which test shows it.
A file stays under the first heading if it left anything open, though later work may have mended that. [The known issues](../docs/known-issues.md) list what is open today.

### Open, wholly or in part

- [The bundles of an abandoned rebuild took the feed over](bugs/abandoned-rebuild-took-the-feed-over.md)
- [A burst in one channel evicted the others' prices](bugs/burst-evicts-other-channels-prices.md)
- [The defence of corrections filled the record, and froze values](bugs/defence-of-corrections-overreached.md)
- [A file undid a correction of a field outside the valuation rules](bugs/file-undid-a-correction-outside-the-rules.md)
- [A follower that had lost entries over 32 times withdrew too much](bugs/follower-withdraws-too-much.md)
- [A hole on the uplink cost every open read a turn](bugs/hole-that-every-terminal-shares.md)
- [A lone server went on from a disk that it knew to be old](bugs/lone-server-went-on-from-an-old-copy.md)
- [A split kept a streamed bid from before it](bugs/split-kept-a-streamed-bid.md)
- [An archive was sent the seats' master, and showed it to every local user](bugs/archive-got-the-seats-master.md)
- [A broken release destroyed saved portfolios](bugs/broken-release-loses-portfolios.md)
- [Two servers went on with a history that a restore had discarded](bugs/discarded-history-goes-on.md)
- [A disk that its own memory showed to be old counted as current](bugs/disproved-disk-counted-as-current.md)
- [A terminal waits a minute between short fades](bugs/minute-between-fades.md)
- [The first cure for withdrawn releases had ten faults](bugs/releases-after-the-first-fixes.md)
- [A renewal from a kept bundle certified a former address](bugs/renewal-certifies-a-former-address.md)
- [A restore from before a split gave a token the channel that it was kept from](bugs/restore-widens-a-token.md)
- [Searches examined and held what lay outside their range and their limit](bugs/searches-look-beyond-their-range.md)
- [A seat sees when an unsold market closes](bugs/seat-sees-an-unsold-close.md)
- [A standby whose clock had been slewed put the feed clock ahead](bugs/slewed-standby-puts-the-feed-ahead.md)
- [An outage or a short disk marked a sound release as failed](bugs/trial-during-an-outage.md)
- [A short with no mark stayed short after it was bought long](bugs/unmarked-short-bought-long.md)
- [A new terminal can have an acknowledged write late](bugs/new-listener-has-a-write-late.md)
- [Aliases still took other companies, and new checks refused sound files](bugs/aliases-and-sound-holdings.md)
- [Two seeds fail through faults of the simulation](bugs/two-seeds-that-blame-the-terminal.md)
- [Anybody with a dish sees each seat's number and channels](bugs/seats-are-named-in-clear.md)
- [Repair misses two rare kinds of loss](bugs/repair-that-misses-rare-losses.md)
- [A channel that has left the air is blamed on the servers](bugs/missing-channel-blamed-on-the-servers.md)
- [The slower of two `reunite` commands stopped the reunited feed](bugs/slower-reunion-stops-the-feed.md)
- [Watches that only just fit the cache fall back to collecting](bugs/watches-in-a-tight-cache.md)
- [Servers started from a log that they knew to be outdated](bugs/start-from-an-outdated-log.md)
- [A rebuild drops the witnesses](bugs/rebuild-drops-witnesses.md)
- [A valuation or a Python answer can return after another program's of a later version](bugs/overtaken-by-another-program.md)
- [A confirmed choice gave a wrong total once the file or the feed had changed](bugs/later-holdings-under-earlier-choices.md)
- [A second program took a program's deleted state folder](bugs/second-program-takes-a-deleted-folder.md)
- [After the loss of every disk, a restore forgets what followed its backup](bugs/restore-forgets-what-followed-its-backup.md)
- [A rebuild admitted every certificate that its own list lacked](bugs/rebuild-admits-unlisted-certificates.md)
- [A disk that hangs keeps restarted servers out](bugs/hung-disk.md)
- [Giving way to a daemon could cancel a transaction, or end a program's answers](bugs/giving-way-to-a-daemon.md)
- [Five servers wait beside empty disks](bugs/five-wait-beside-empty-disks.md)
- [A backup holds the secret of every seat](bugs/backup-holds-the-seats-master.md)
- [Attached transactions starve each other](bugs/attached-transactions-starve.md)
- [Old disks lost acknowledged writes unnoticed](bugs/026-old-disks-lose-writes.md)
- [Short fades made a terminal wait a minute for a replay that missed its hole](bugs/replay-awaited-through-short-fades.md)
- [A PING that had waited revived a dead publisher](bugs/old-ping-revives-publisher.md)
- [On slow disks, one large batch deposed every broadcaster](bugs/083-large-batch-on-slow-disks.md)
- [A queue in a channel that nobody read held every answer back](bugs/unread-channel-held-answers-back.md)
- [A snapshot cannot outlast a very long turn](bugs/turn-longer-than-a-snapshot.md)
- [A fade aborts a snapshot where old values air only once](bugs/old-values-air-once.md)
- [The manual contradicted itself, and some of its steps failed](bugs/manual-contradicts-itself.md)
- [On an upgraded feed, a valuation resumes later than prices](bugs/added-mark-after-a-fade.md)
- [An absence deleted what no file could bring back](bugs/absence-deleted-what-no-file-restores.md)
- [A confirmation excused more than its owner had seen](bugs/excuses-in-later-holdings.md)
- [Publishing resumes late behind the only witness](bugs/late-resumption-behind-a-witness.md)
- [Up to half of the air could be lost before a relay, unnoticed](bugs/lossy-way-to-a-relay.md)
- [Two checks need more room than they have](bugs/names-and-deleted-keys-without-room.md)
- [Waits of the rule for disks that may be needless](bugs/needless-waits-of-the-disk-rule.md)
- [One destination vouched for all, and earlier air for later](bugs/one-destination-vouched-for-all.md)
- [Writes that raced through several servers ended on an older value](bugs/racing-writes-end-on-the-older.md)
- [A renewal of the secrets strands terminals that were off](bugs/renewal-strands-sleeping-terminals.md)
- [`reunite` took a stale state for whole](bugs/reunion-of-a-stale-state.md)
- [Anybody who reaches a relay's port can use up its rate](bugs/stranger-floods-a-relay.md)
- [Loads and drafts took cells that had strayed or been spoilt](bugs/strayed-and-spoilt-cells.md)
- [Overloaded servers have a takeover with no fault](bugs/takeover-among-overloaded-servers.md)
- [Handovers and health go by thresholds](bugs/uplinks-judged-by-a-threshold.md)
- [One large batch makes a channel of a slow link stale](bugs/large-batch-silences-a-slow-channel.md)
- [A forked child keeps its parent's terminal, or hangs on its watch](bugs/forked-child-keeps-the-terminal.md)
- [A key that was deleted long ago came back without its mark](bugs/forgotten-deleted-key.md)
- [One of two commands that named the same time got no answer](bugs/two-commands-at-one-time.md)
- [SCAN could miss keys](bugs/023-scan-misses-keys.md)
- [A result that was worked on could leave after one of a later version](bugs/overtaken-results.md)
- [A version that has aired can be taken back](bugs/aired-version-taken-back.md)
- [Old copies of disks lose writes without notice](bugs/old-copies-lose-writes-unnoticed.md)
- [Two histories with one lineage number were not told apart](bugs/two-histories-with-one-number.md)
- [A repeated restore spoils the way back](bugs/repeated-restore-spoils-the-way-back.md)
- [Loads and drafts took numbers that meant something else](bugs/values-that-a-load-cannot-see.md)
- [A program that was stuck on a large answer held up its user's others](bugs/stuck-reader-holds-up-others.md)
- [Any local user could take the daemon's port while it was down](bugs/stranger-takes-the-daemons-port.md)
- [A slow clock gives ended seats the keys again](bugs/slow-clock-revives-seats.md)
- [A stream of refused batches starved a Python publisher's good ones](bugs/refusals-starve-the-publisher.md)
- [A rebuild lets a removed server's bundle operate the feed again](bugs/rebuild-lets-removed-server-in.md)
- [A program kept the first daemon out of its state folder](bugs/program-keeps-the-daemon-out.md)
- [Six small departures from the manual in the operators' commands](bugs/operators-steps-that-fail.md)
- [A server's memory grows over its first restores](bugs/memory-after-restores.md)
- [A channel that was ahead had no gap, and a slow one was waited for too long](bugs/gap-past-the-common-version.md)
- [Forged seals and sums had no bound on their cost](bugs/forged-seals-and-sums.md)
- [A fast clock locks paying seats out for minutes after it is set](bugs/fast-clock-ends-seats.md)
- [Sites over 200 ms apart stop when the one with etcd's leader is lost](bugs/distant-sites-elect-no-leader.md)
- [Three faults in changes of the servers](bugs/changes-of-servers.md)
- [A bond with a face of 500 was valued a hundredfold](bugs/bond-of-an-odd-face.md)
- [Watches and `keep` wait for the air across channels](bugs/channels-hold-records-alone.md)
- [A market of one page announces too short a cycle](bugs/one-page-shortens-the-cycle.md)
- [Another channel's gap aborts a pin by time](bugs/other-channel-aborts-a-pin.md)
- [A server that cannot reach the broadcaster stays ready](bugs/ready-without-the-broadcaster.md)
- [One slow link stops the feed](bugs/slow-link-stops-the-log.md)
- [Writes were acknowledged before a relay's failure was known](bugs/acknowledged-before-a-failure-is-known.md)
- [A relay's restart hides that the next relay has hung](bugs/relay-restart-forgets-the-next.md)
- [Writes were acknowledged by a minority of the servers, or by one site](bugs/acknowledged-by-too-few.md)
- [A destination is trusted without evidence](bugs/destination-trusted-without-evidence.md)
- [`keep` leaves out the records that the live code does not pack](bugs/keep-without-spilled-records.md)
- [Rolls inferred whose keys and marks they might touch](bugs/ownership-after-the-first-fixes.md)
- [A file that hides its meaning still gives a wrong total or a wrong load](bugs/meanings-that-a-file-hides.md)
- [`reunite` and a restore left added servers out](bugs/new-history-left-servers-out.md)
- [A server that has just started airs no pages](bugs/no-pages-from-a-new-server.md)
- [A sign of life from before an outage revived a publisher](bugs/old-alive-after-an-outage.md)
- [Three servers stopped after one pause and a later crash](bugs/pause-then-crash.md)
- [A removed server's bundle still ran the operators' commands](bugs/removed-server-still-operated.md)
- [A restore on the first bundles airs an encrypted feed in the clear](bugs/restore-believes-first-bundles.md)
- [A restore from before a split lets seats read keys that they were not sold](bugs/restore-undoes-split-for-seats.md)
- [A roll marked or deleted keys that were another provider's](bugs/roll-drops-other-providers-keys.md)
- [A program in a user namespace attached to any user's daemon](bugs/sandbox-trusts-any-daemon.md)
- [A whole scan of large records was refused in a small cache](bugs/scan-of-large-records.md)
- [Two kinds of frozen price are not named](bugs/silence-that-cannot-be-seen.md)
- [A server that was cut off answered `NOPERM` to a permitted write](bugs/stale-server-says-noperm.md)
- [A write that came with a TLS close undid a later one](bugs/tls-close-behind-a-backlog.md)
- [Weekly secrets reach beyond a seat's time](bugs/weekly-secrets-outlast-a-seat.md)
- [Whole coins, halves, a large sale and pence give wrong totals](bugs/coins-halves-and-pence.md)
- [New rules for drafts and holdings misread some ordinary headers](bugs/regressions-in-drafts-and-doubts.md)
- [The announced cycle is too long in the first turn after a start from an old disk](bugs/announced-cycle-after-an-old-disk.md)
- [An old permit outranked a history that had gone on](bugs/old-permit-outranked-later-updates.md)
- [A server whose restore was done again elsewhere could not join](bugs/superseded-permit-kept-its-server-out.md)
- [Empty batches, repeats and refusals in turn kept a publisher looking live](bugs/signs-of-life-that-wrote-nothing.md)
- [Withdrawn rights after a restore, a renamed publisher, and one server's list of forgotten ones](bugs/old-settings-and-renamed-publishers.md)
- [A list proved a decimal comma, and a column in millions filled a plain field](bugs/numbers-scaled-by-a-list-or-a-name.md)
- [Some rolls and holdings are still misread after the last fixes](bugs/files-after-the-last-fixes.md)
- [A roll deleted a key that another source still listed](bugs/roll-deletes-a-shared-key.md)
- [Expired keys stay after an unnamed source changes its columns](bugs/new-columns-keep-expired-keys.md)
- [A roll guessed whether an unnamed load was another source's](bugs/unnamed-loads-guessed.md)
- [A take-over stripped a smaller source of its keys](bugs/take-over-stripped-a-source.md)
- [An expired key outlives two rolls at once, or a change of name that was cut short](bugs/keys-that-outlive-a-race-or-a-rename.md)
- [Keys that a spreadsheet or an editor had changed were listed as new ones](bugs/keys-that-an-editor-changed.md)
- [A roll deleted on a sheet with a date for a key, or with rows filtered out](bugs/dates-for-keys-and-filtered-rows.md)
- [A load takes a file as written though it is written another way](bugs/files-written-another-way.md)
- [Keys that a prefixed roll or a correction had joined never expired](bugs/joined-keys-never-expired.md)
- [Late rules deleted a live key, misread currencies and refused whole files](bugs/late-rules-for-rolls-and-drafts.md)
- [A named list of what had traded was refused](bugs/traded-list-refused.md)
- [Rolls deleted under limits, pages and omissions, and after a cut between rows](bugs/short-files-that-looked-usual.md)
- [Whole files were refused for a name, a code, a weekday or a section](bugs/names-and-sections-refused-rolls.md)
- [A write that closed its connection at once was refused more often than it need be](bugs/write-and-close-refused.md)
- [Trailers and remarks in other forms still overwrote a listed record](bugs/trailers-in-other-forms.md)
- [New doubts refused ordinary files, and their advice made a record of a trailer](bugs/ordinary-files-refused-by-new-doubts.md)
- [Three kinds of clear file are refused as ambiguous](bugs/clear-files-refused-as-ambiguous.md)
- [Notes, sentences and classes in holdings were passed over](bugs/holdings-notes-and-classes.md)
- [A company's name passed for a fund's](bugs/names-like-a-funds.md)
- [Names, stakes and events in holdings were passed over](bugs/holdings-names-stakes-and-events.md)
- [New rules for holdings spoiled cash, orders, names and notes](bugs/holdings-rules-that-overreached.md)
- [Fills were misread, and notes and last rows were doubted needlessly](bugs/fills-notes-and-last-rows.md)
- [A value excused what takes from a line, and an accent switched the check of names off](bugs/holdings-deductions-and-accents.md)
- [Very slow disks on every server hold up a start](bugs/slow-disks-and-old-permits.md)
- [Omissions, receipts and filters went unread, and funds were taken for bonds](bugs/holdings-omissions-and-funds.md)
- [Old disks are ignored after a start with most clocks ahead](bugs/old-disks-after-fast-clocks.md)
- [Wrong totals that the reader was known not to see](bugs/001-what-the-reader-could-not-see.md)
- [Reads never end in a storm](bugs/004-reads-in-a-storm.md)
- [A thousand terminals overload one machine](bugs/006-crowd-of-a-thousand.md)
- [Snapshots abort in waves when old values outgrow their share (partly fixed)](bugs/008-aborts-in-waves.md)
- [Reads may never end past the loss that FEC covers](bugs/010-reads-past-the-fec.md)
- [New reports stay off the air for over 10 s after a storm at the monitors](bugs/013-new-reports-behind-a-replay.md)
- [The announced cycle is too short while the real one grows](bugs/014-cycle-lags.md)
- [A terminal with a fast clock is stale until somebody sets it](bugs/016-stale-until-clock-is-set.md)
- [A wrong server clock can stop publishing, or overrule the right one](bugs/017-wrong-server-clocks.md)
- [Three servers stop when one is down and another restarts](bugs/018-one-down-and-one-restarted.md)
- [A starved machine answers almost nothing](bugs/019-starved-machine.md)
- [A broadcaster with a congested uplink never handed over](bugs/congested-uplink.md)
- [Takeovers in a row shortened the announced cycle](bugs/takeovers-shorten-the-cycle.md)
- [Handovers and stalls without a fault](bugs/020-handovers-and-stalls-without-a-fault.md)
- [An answer warns of an unfinished load that cannot change it](bugs/022-false-warnings-of-a-load.md)
- [Writes are lost between two sites](bugs/027-two-sites.md)
- [After a restore, writes are acknowledged that terminals ignore](bugs/028-restore-that-terminals-ignore.md)
- [All the servers' clocks are wrong alike](bugs/029-all-server-clocks-wrong.md)
- [A slow terminal clock hides a late link](bugs/030-slow-clock-hides-late-link.md)
- [A plain write can apply twice](bugs/032-plain-writes-apply-twice.md)
- [Somebody who can send on the link can delay reads (partly fixed)](bugs/035-forged-packets-delay-reads.md)
- [Keys that cannot be withdrawn, and ports without a login](bugs/036-keys-and-open-ports.md)
- [After a restore, a change of credential locked its publisher out](bugs/change-of-credential-after-a-restore.md)
- [A closed connection's writes committed over later ones](bugs/051-write-after-close.md)
- [A range watch beyond the cache went dark at the first removals](bugs/100-range-watch-reserve.md)
- [A pin by time aborts in a fade that repair covers (partly fixed)](bugs/108-pin-over-long-fade.md)
- [Core tests passed by their draws, on air without a lineage's name](bugs/rig-without-a-name.md)
- [Whole-record pins by time aborted after several new fields](bugs/pins-under-unheard-schemas.md)
- [A read does not end in a small cache on an overloaded feed](bugs/read-starves-in-small-cache.md)
- [SIGHUP in a server's first milliseconds ends it](bugs/sighup-while-loading.md)
- [The reading of descriptions and remarks was too narrow, and too wide](bugs/holdings-after-the-third-pass.md)
- [Replays through a lossy uplink used up a large report's 10 s](bugs/last-try-of-a-large-report.md)
- [A small cache passes its limit beside large models](bugs/small-cache-with-large-models.md)
- [Large batches on very slow disks leave little acknowledged](bugs/large-batches-on-very-slow-disks.md)

### Mended

- [The flat disk bore all the air that a stalled sender lost](bugs/stalls-fell-on-the-flat-disk.md)
- [A broadcaster handed over to a server that was just as slow](bugs/handover-on-an-old-commit-time.md)
- [A link that stalled for every server moved the air](bugs/handover-on-an-old-probe.md)
- [A terminal that was woken late lost whole turns](bugs/late-terminal-sheds-pages.md)
- [A rebuild took a schema that a restore had discarded](bugs/rebuild-took-a-discarded-schema.md)
- [A release that was refused for its time replaced its correction](bugs/refused-release-replaced-its-correction.md)
- [Servers that all stalled handed the air round](bugs/stalled-servers-handed-the-air-round.md)
- [Two prefixes that were paged through by turns took many turns of the air](bugs/two-prefixes-take-many-turns.md)
- [A search with `also` did not name the silent publisher of its field](bugs/also-hides-a-silent-publisher.md)
- [XADD listed and deleted past a publisher's rights](bugs/append-passes-rights.md)
- [A batch's reads did not see its earlier XADD](bugs/batch-misses-its-own-append.md)
- [A bond was valued a hundredfold in a feed that the README's commands had made](bugs/bond-under-a-flat-multiplier.md)
- [A file whose columns had moved undid live prices](bugs/changed-columns-pass-for-a-correction.md)
- [What was revoked between the two steps of a rebuild came back](bugs/changes-between-a-rebuilds-steps.md)
- [A mistaken choice that changed nothing in its own file gave later files a wrong total](bugs/choice-that-changed-nothing.md)
- [Answers named no closed market while the list was still airing](bugs/closed-markets-not-yet-known.md)
- [One WebSocket that was closed without a FIN kept the daemon from stopping](bugs/closed-web-socket-hangs-the-daemon.md)
- [Confirming one file took the gain from every file with the standard headers](bugs/confirming-takes-the-gain.md)
- [A loss was shown as a gain](bugs/cost-of-unknown-currency-unit-or-sign.md)
- [Duplicates hid a relay's loss](bugs/duplicates-hide-loss.md)
- [One signing by a fast clock installed a withdrawn release, and blocked every correction](bugs/fast-clock-installs-withdrawn-release.md)
- [Beyond the cache, a tape's follower never caught up](bugs/follower-never-catches-up.md)
- [Going back from a rebuild gave seats unsold keys, or aired an encrypted feed in clear](bugs/going-back-from-a-rebuild-leaks.md)
- [A hang passed for an expected failure](bugs/hang-passes-for-a-known-fault.md)
- [The archive valued holdings from after a split at the prices from before it](bugs/holdings-later-than-their-prices.md)
- [HINCRBYFLOAT acknowledged increments that it rounded away](bugs/increments-rounded-away.md)
- [A load undid the prices of a writer that had gone](bugs/load-undoes-a-former-writers-price.md)
- [A watch into a file or a pipe hid a halt](bugs/logged-watch-hides-a-halt.md)
- [A long outage passed for a short one where versions came slowly](bugs/long-outage-among-slow-versions.md)
- [After a split, the old channel's models held words of the keys that had left](bugs/models-outlast-a-split.md)
- [A move ended a server for one that could not run](bugs/move-to-a-machine-that-cannot-run.md)
- [A date of eight digits or a count of seconds was stored as a moment in 1970](bugs/number-lands-in-1970.md)
- [One write froze a value against all later files](bugs/one-write-freezes-a-value.md)
- [An optional relay's unknown name stopped the server](bugs/optional-relays-name.md)
- [An outdated or damaged file stood for the present one](bugs/outdated-file-given-as-current.md)
- [Overtaken answers vouched for lost air](bugs/overtaken-answers.md)
- [The page froze on a long chain, and ranked pence above dollars](bugs/page-freezes-and-compares-currencies.md)
- [The page lost a corrected file, a portfolio's choices, or a press of Confirm](bugs/page-loses-a-file-or-its-choices.md)
- [A bundle of `server move` waited for ever once the others had moved](bugs/prepared-move-waits-for-ever.md)
- [A roll kept a price beside a new split, currency, multiplier or company](bugs/price-beside-other-terms.md)
- [A price from before an announced split was valued after it](bugs/price-older-than-its-split.md)
- [Python's searches forgot their conditions, or misspelled them](bugs/python-searches.md)
- [A rebuild dropped the heirs, and a load then undid acknowledged prices](bugs/rebuild-drops-heirs.md)
- [A rebuild gave every server one server's uplink](bugs/rebuild-gives-all-one-uplink.md)
- [A rebuild to a timestamp refused ISO dates, and turned 20270225 into 1970](bugs/rebuild-misreads-times.md)
- [A rebuild took whatever authority lay beside the root key](bugs/rebuild-takes-another-authority.md)
- [A rebuild took back the rules of valuation, and dropped leading zeros](bugs/rebuild-takes-back-rules.md)
- [Once the receiver's release had come from the air, the whole program could not read an archive](bugs/receivers-release-takes-archive-reads.md)
- [A write without a majority went unanswered instead of refused](bugs/refusal-lost-to-an-own-late-entry.md)
- [A refused `reunite` left the feed stopped](bugs/refused-reunion-stops-the-feed.md)
- [A relay that missed a replay vouched for it](bugs/relay-misses-a-replay.md)
- [A relay's restart during a burst of writes](bugs/relay-restart-in-a-burst.md)
- [A change of ticker made a share's ISIN ambiguous](bugs/renamed-ticker-ambiguous.md)
- [A relay vouched for a report that came after its terminals had given up](bugs/report-overtaken-before-a-relay.md)
- [Restarting the sender deleted the package at every site, and revived a failed release](bugs/restarted-sender-revives-a-release.md)
- [A restore named a lineage that never aired](bugs/restore-names-a-lineage-that-never-airs.md)
- [A restore withdrew too many of a follower's trades, or none](bugs/restore-withdraws-the-wrong-trades.md)
- [A roll marked a tape's entries, and a purge deleted them](bugs/roll-marks-a-tape.md)
- [A search with two conditions left out a match, with no fault](bugs/search-after-a-cut.md)
- [A snapshot's search left out a record just after a short fade](bugs/search-after-a-fade.md)
- [A seat got the words of a channel that it was never sold](bugs/seat-gets-words-of-an-unsold-channel.md)
- [A second split of one day passed under the first one's name, and the advice on two splits went in circles](bugs/second-split-of-one-day.md)
- [A second `survive` said that no acknowledged update was lost](bugs/second-survive-denies-a-loss.md)
- [A running sender aired nothing once a moved server broadcast](bugs/sender-loses-a-moved-broadcaster.md)
- [A terminal blamed the link when it had the sender's address itself](bugs/senders-address-is-the-terminals.md)
- [A loss that all servers shared handed the air round](bugs/shared-loss-hands-the-air-round.md)
- [A sheet went on showing holdings that had been saved over](bugs/sheet-keeps-old-holdings.md)
- [Short fades before a lone relay, and the start of heavy loss](bugs/short-fades-before-a-relay.md)
- [A silent relay was excused from a channel that it had gained](bugs/silent-relay-excused.md)
- [A terminal dropped sound rows as another feed's](bugs/sound-rows-dropped-as-foreign.md)
- [Under an offset, a split's bare day was taken for one second](bugs/split-day-under-an-offset.md)
- [A split that was dated in the future was said to have happened](bugs/split-still-to-come.md)
- [A memory that was out of date proved an old disk](bugs/stale-memory-proves-an-old-disk.md)
- [A thousand commands erased a desk's log of states](bugs/starts-erase-the-log-of-states.md)
- [Faults in the ways that a tape is shown](bugs/tape-outputs.md)
- [A German sheet read 12357.345 as 12,357,345](bugs/three-decimals-read-as-thousands.md)
- [End-to-end tests that failed by chance](bugs/tests-that-met-a-handover.md)
- [A search at a named time lacked a field that its version had](bugs/timed-search-lacks-a-field.md)
- [A new token got the saved portfolios of a removed one of its name](bugs/token-inherits-portfolios.md)
- [A total that could not be converted was called complete](bugs/total-without-its-rate.md)
- [A site that never heard the later signing installed a withdrawn release](bugs/withdrawn-release-still-installs.md)
- [What is arriving could take a cache past its limit](bugs/reception-passes-the-limit.md)
- [One page could silence a quiet channel of a slow link](bugs/page-silences-a-quiet-channel.md)
- [A column of bids that had slipped by a row was loaded](bugs/slipped-bids-beside-rules.md)
- [A bundle that changed no address was never revoked](bugs/unchanged-list-noted-no-certificate.md)
- [A server with a revoked certificate kept its vote, and took the air](bugs/revoked-server-takes-over.md)
- [A sound batch was refused for a length that its record no longer had](bugs/sound-batch-refused-for-length.md)
- [A slow `recover` discarded the writes of a feed that had gone on](bugs/slow-recovery-discards-writes.md)
- [A server that was restored with a revoked certificate said "two histories"](bugs/restore-on-a-revoked-bundle.md)
- [A restart of the log was called packet loss](bugs/restart-of-the-log-called-packet-loss.md)
- [Cash, added rows and a halted share counted as nothing](bugs/lines-that-counted-as-nothing.md)
- [A daemon that could not start ended a program's terminal](bugs/failing-daemon-ends-a-programs-terminal.md)
- [`draft` overlooked a column of currencies, and let the columns of its own rules slip](bugs/draft-overlooked-its-currencies.md)
- [A lone report made a weak signal pass for tuning in](bugs/weak-signal-called-tuning-in.md)
- [Long snapshots lost pages in steady loss, and grew too old](bugs/snapshots-evict-what-sums-need.md)
- [A market of 1 to 1.5 caches lost pages in short fades](bugs/short-sums-near-the-cache.md)
- [A restart replaced the live code with pages](bugs/restart-ended-the-live-code.md)
- [A late channel was left behind while its reports queued](bugs/queued-late-channel-left-behind.md)
- [The digests of lost rows took a tiny cache past its limit](bugs/digests-of-lost-rows.md)
- [The crowd's model took a block's rows for silence](bugs/crowd-takes-rows-for-silence.md)
- [The restored feed confirmed a change that the restore had undone](bugs/change-confirmed-by-the-restored-feed.md)
- [A fatal error passed for a shutdown](bugs/crash-passes-for-a-shutdown.md)
- [Two thousand awaited reads did not drain after an outage](bugs/crowd-of-awaited-reads.md)
- [A relay that kept fading vouched for what it never got](bugs/fades-before-one-of-two-relays.md)
- [Encryption began, or never began, on a carrier whose keys nobody heard](bugs/first-key-on-an-unheard-carrier.md)
- [A server that was behind called a good credential wrong](bugs/good-credential-called-wrong.md)
- [A handshake that was dated too late let an old write undo a later one](bugs/handshake-dated-too-late.md)
- [A large batch never had its turn on a full link](bugs/large-batch-never-has-its-turn.md)
- [A rebuild took a lineage below the one on air](bugs/rebuild-below-a-known-lineage.md)
- [An interrupted recovery could not be run again](bugs/recovery-cannot-be-repeated.md)
- [A full cache lost every large block of a sender whose tag had been used](bugs/seals-of-a-sender-with-a-used-tag.md)
- [Some settings were ignored without a word](bugs/settings-ignored-without-a-word.md)
- [A slow `on_progress` kept an attached call far past its deadline](bugs/slow-progress-callback.md)
- [A standing valuation stayed complete when the feed's name showed another security](bugs/standing-valuation-keeps-first-name.md)
- [A starved sender announced too long a cycle](bugs/starved-sender-overstates-the-cycle.md)
- [A stopped Python publisher's batch undid its successor's](bugs/stopped-publisher-goes-on-sending.md)
- [`survive` said that nothing was lost when writes were](bugs/survivor-sure-of-too-much.md)
- [`/v1/value` passed over the parts of a form that it did not know](bugs/unknown-parts-of-a-form.md)
- [Reports that had come whole did not count as sent, behind one that was known to be missed](bugs/whole-reports-behind-a-missed-one.md)
- [A witness whose seat lacked a channel kept the feed unhealthy](bugs/witness-without-a-channel.md)
- [An overtaken asyncio call does its work on the event loop](bugs/awaited-work-runs-on-the-loop.md)
- [A forked child hung on some of what it inherits](bugs/forked-child-hangs-on-a-scan.md)
- [A dead relay's last answer hid its death for a moment](bugs/dead-relays-last-answer.md)
- [After the upgrade, a roll clears a feed's own field `dropped_on`](bugs/upgrade-clears-own-dropped-on.md)
- [A key from an old copy of the root key overwrote the good one](bugs/overwritten-signing-key.md)
- [Monitors that fade or are deaf hold back the pages](bugs/replays-hold-back-pages.md)
- [A terminal blamed its signal as the servers started again](bugs/weak-signal-at-a-restart.md)
- [A repair that does not end is not called a weak signal](bugs/endless-repair-not-called-weak.md)
- [Lists of words hold up a small channel's models](bugs/words-hold-up-models.md)
- [A used seat number was forgotten, or given out again](bugs/used-seat-numbers.md)
- [SIGHUP takes a rate that is too low for the feed's channels](bugs/sighup-rate-too-low-for-channels.md)
- [A restore strands paying seats while writes are acknowledged](bugs/restore-strands-seats.md)
- [A popularity file that SIGHUP refused ends every server at a restore](bugs/restore-ends-servers-bad-popularity.md)
- [`server remove` takes away the last server that may broadcast](bugs/remove-last-uplink.md)
- [An unspent permit hid the loss of two disks](bugs/permit-hid-a-double-loss.md)
- [A small channel has too little air for its old values](bugs/old-values-of-a-small-channel.md)
- [A restore, `survive` or a rebuild aired an encrypted feed in the clear](bugs/new-history-aired-clear.md)
- [Six faults around the first fixes to new histories](bugs/new-histories-after-the-first-fixes.md)
- [The ledger took a key for dropped while its record had no mark](bugs/ledger-and-mark-disagree.md)
- [A terminal gives up its hole in a fade of minutes](bugs/hole-given-up-in-a-long-fade.md)
- [Attached programs took every descriptor of their host](bugs/guests-take-all-descriptors.md)
- [At a distant site, commands say that no server is broadcasting](bugs/commands-fail-at-distant-site.md)
- [A witness that is cut off with its terminals stops nothing behind a relay](bugs/silent-witness-behind-a-relay.md)
- [A conversion to pence gave two totals](bugs/two-totals-of-pence.md)
- [A first read of a tiny channel takes several cycles](bugs/tiny-channel-takes-cycles.md)
- [`status` fails while a witness or sites are being added](bugs/status-fails-in-a-rolling-change.md)
- [A split stands still while another channel fills the link](bugs/split-starves-on-a-full-link.md)
- [A program takes the daemon's deleted state folder](bugs/program-takes-a-deleted-folder.md)
- [A server whose name resolves to loopback listens only there](bugs/own-name-on-loopback.md)
- [Another feed's encrypted air is called `not_entitled`](bugs/other-encrypted-feed-misnamed.md)
- [Large valuations and watches take the daemon's memory](bugs/large-requests-fill-the-daemon.md)
- [Seats' keys take longer than the manual says](bugs/keys-later-than-the-manual.md)
- [A stream ignores `interval_ms` while another channel is stale](bugs/interval-beside-a-stale-channel.md)
- [`inspect` leaves out a channel that was added](bugs/inspect-misses-an-added-channel.md)
- [An idle program waits for a daemon that is long gone](bugs/idle-program-waits-for-the-daemon.md)
- [Values in a base currency left ordinary sheets partial](bugs/values-in-an-unnamed-base.md)
- [A statement of Interactive Brokers needed no total](bugs/statement-without-its-total.md)
- [Whole cash on a last line without a break was not valued](bugs/whole-cash-is-called-cut.md)
- [An empty section of shorts negated the longs below it](bugs/empty-section-of-shorts.md)
- [Split cash was counted in some spellings](bugs/split-cash-of-other-spellings.md)
- [Cash that was cut before its value counted as its price](bugs/price-of-cash-is-counted.md)
- [A sound address of three lines was refused](bugs/address-of-three-lines.md)
- [An account number with points made a quantity a thousandfold](bugs/account-with-points.md)
- [A title, a word in every row or another company's name passed with no question](bugs/assumed-and-never-asked.md)
- [A program did not end while a task awaited a quiet watch](bugs/asyncio-watch-hangs-the-exit.md)
- [Cash was counted in another currency than its amount's](bugs/cash-in-another-unit.md)
- [A change of publishers that spans a restore revives those whom the restore removed](bugs/change-of-publishers-across-a-restore.md)
- [A program got no answer beside its user's daemon of another release](bugs/daemon-of-another-release.md)
- [A distant server cannot write a key that others write](bugs/distant-server-never-vouches.md)
- [Sites that were all over 250 ms apart never came on air](bugs/distant-sites-never-start.md)
- [A restore's dry run changes a running server's list](bugs/dry-run-changes-the-servers.md)
- [An empty sheet did not name a silent publisher](bugs/empty-sheet-has-no-cautions.md)
- [An exit in a callback hung a Python publisher](bugs/exit-in-a-publishers-callback.md)
- [A rebuild reads the feed's own export with the provider's spellings](bugs/export-read-as-the-providers-file.md)
- [A file with no key of the feed ends its loader's silence](bugs/file-of-unknown-keys-ends-silence.md)
- [A filter counted rows that it was meant to leave out](bugs/filter-let-other-cash-in.md)
- [One Python publisher's stop dropped the batches of another](bugs/one-publishers-stop-halts-another.md)
- [The pages hid rows, a total and two kinds of waiting](bugs/pages-left-things-unsaid.md)
- [A portfolio stayed refused after the cache had room again](bugs/portfolio-stays-refused.md)
- [A restore can leave a prepared feed's terminals dark](bugs/prepared-feed-after-a-restore.md)
- [A Python publisher could not connect by name once the main thread had ended](bugs/publisher-after-the-main-thread.md)
- [A signal's handler deadlocked a Python publisher](bugs/publisher-in-a-signals-handler.md)
- [A rebuild can sign with a retired key](bugs/rebuild-with-a-retired-key.md)
- [A relay that restarted in its first seconds was taken for a lossy one](bugs/relay-restarted-in-its-first-seconds.md)
- [A restore compares channels by their names alone, so seats read keys that they were not sold](bugs/restore-compares-channels-by-name.md)
- [A restore gives a forgotten publisher's loads and sources to its namesake](bugs/restore-gives-loads-to-a-namesake.md)
- [A restore undoes a revocation that commits while it runs](bugs/restore-undoes-concurrent-revocation.md)
- [`reunite` stops a feed whose key was changed while one site was lost](bugs/reunite-with-retired-keys.md)
- [A roll ends an unfinished roll of keys that it leaves alone](bugs/roll-ends-a-roll-of-other-keys.md)
- [A program whose locale has a decimal comma could value nothing](bugs/rules-under-a-decimal-comma.md)
- [A skipped line hid a later holding](bugs/skipped-line-hid-a-holding.md)
- [Four commands for sources and exports failed](bugs/small-faults-of-sources.md)
- [After the clocks were ahead, a server does not see its own pause](bugs/stalled-stamps-hide-a-pause.md)
- [A server without its log lets one site acknowledge alone](bugs/stuck-server-keeps-a-site-off.md)
- [A server without its log stops publishing in a witness's name](bugs/stuck-server-objects-for-a-witness.md)
- [A file could lose its closing total unnoticed](bugs/totals-that-could-go-missing.md)
- [The slower of two `reunite` or `survive` commands discards acknowledged writes](bugs/two-reunions-lose-writes.md)
- [Values in an unnamed currency hid a multiplier](bugs/unnamed-base-hid-a-multiplier.md)
- [A command's watch ended when its daemon restarted](bugs/watch-ends-with-its-daemon.md)
- [Cash one column before its place could not be counted](bugs/cash-before-its-column.md)
- [Cash of 12.500 was taken for 12.50](bugs/cash-that-reads-two-ways.md)
- [Cash in other dollars was counted as USD](bugs/dollars-of-another-country.md)
- [The end of a word was taken for another country's dollar](bugs/end-of-a-word-names-a-dollar.md)
- [A subtitle of shorts negated the longs of a later file](bugs/subtitle-negates-later-longs.md)
- [An option's multiplier was applied twice](bugs/multiplier-given-twice.md)
- [Stray quotes passed for an address, and an address for stray quotes](bugs/addresses-and-stray-quotes.md)
- [A file that gained or lost a column filled the wrong field](bugs/changed-file-filled-another-field.md)
- [A correction cleared a true zero](bugs/correction-took-another-sources-mark.md)
- [Two lots of one symbol hid a split](bugs/lots-supplied-their-rate.md)
- [A spread at -1.00 was valued at its close](bugs/minus-one-was-no-price.md)
- [A rule for securities shrank or dropped cash](bugs/rules-for-securities-hit-cash.md)
- [Cash that was split or cut was counted](bugs/split-cash.md)
- [A quantity of 1.500 was 1.5 beside a cost of 3.400.000](bugs/thousands-points-in-an-unread-column.md)
- [The air is not encrypted](bugs/034-air-is-not-encrypted.md)
- [A new snapshot, and a large watch, went back in an attached program](bugs/attached-answers-go-back.md)
- [Making room in a channel let an old write undo a later one](bugs/batches-reordered-after-judgement.md)
- [Three calls passed their deadlines, and a status showed a dead daemon's channels as live](bugs/calls-past-their-deadlines.md)
- [A terminal heard other channels than its file named](bugs/channels-in-another-order.md)
- [With one link cut, a restart of the third server stopped the feed](bugs/cut-link-then-restart.md)
- [Old servers do not notice an encrypted successor](bugs/encrypted-successor-unnoticed.md)
- [An asyncio scan and Java's `withSnapshot` turned errors into results](bugs/errors-that-became-results.md)
- [An example dropped a repeated position](bugs/example-dropped-a-lot.md)
- [Refused batches and `source` commands passed for signs of life](bugs/false-signs-of-life.md)
- [A cut, doubled or ambiguous holdings file gave a complete total](bugs/files-that-read-two-ways.md)
- [A published text became a formula in a sheet that splits at semicolons](bugs/formula-after-a-semicolon.md)
- [A write that had waited at a paused server was committed over a later one](bugs/pause-hidden-by-a-slow-replay.md)
- [A report that had arrived was refused at a change of the signing key](bugs/held-report-lost-to-a-mended-manifest.md)
- [A held-up write did not wait for its close after a handover](bugs/held-up-write-skips-its-wait.md)
- [A key is used before anybody has heard it](bugs/key-used-unheard.md)
- [A power cut lost a new signing key or credential](bugs/keys-lost-in-a-power-cut.md)
- [A bound in `left_out` was garbled](bugs/left-out-bound-is-no-text.md)
- [Exceptions in the checks on cells let wrong values load](bugs/load-checks-with-exceptions.md)
- [A load that waited through a restore published prices 100 times too high](bugs/load-under-an-old-schema.md)
- [A correction or a new draft lost its source's meanings](bugs/loads-lost-their-source.md)
- [A terminal answered one version late after a handover within a report](bugs/longer-part-from-a-successor.md)
- [A lone server acknowledges air that never left](bugs/looped-back-air-acknowledged.md)
- [A roll that 0.4.0 left unfinished was not ended by running it again](bugs/old-roll-never-ends.md)
- [An unheard or full channel held up the writes to others](bugs/one-channel-refuses-others.md)
- [One fact about a holding excused another](bugs/one-fact-excused-another.md)
- [`replace` beside a rejoin left one voter](bugs/one-voter-left.md)
- [The page lost a saved filter, and replaced menus that were in use](bugs/page-lost-choices.md)
- [A portfolio stayed wrong after one refusal](bugs/portfolio-after-a-refusal.md)
- [The standbys' probes took a second of the air past the link's rate](bugs/probes-pass-the-rate.md)
- [A prohibited route was taken for a bad credential](bugs/prohibited-route-stops-publisher.md)
- [A publisher hung in a forked child](bugs/publisher-in-a-forked-child.md)
- [The Python publisher stored `b"100"` as 313030](bugs/python-bytes-stored-as-hex.md)
- [The Python publisher's `close()` dropped what a callback had sent](bugs/python-close-drops-batches.md)
- [The Python publisher stopped for one stale server, or a slow path](bugs/python-publisher-gives-up.md)
- [The manual's rebuild is refused on a feed with witnesses](bugs/rebuild-refuses-witnesses.md)
- [`recover` discards the log of a distant site that has a quorum](bugs/recover-overruns-distant-quorum.md)
- [A rehearsal airs an encrypted feed's records in the clear, without a word](bugs/rehearsal-airs-clear.md)
- [A restart forgets which channels a dead relay leaves out](bugs/restart-forgets-a-relays-channels.md)
- [A relay reports success while its outputs fail](bugs/relay-ignores-its-outputs.md)
- [A relay on a group skips the channels after an unheard one](bugs/relay-skips-later-channels.md)
- [A relay vouches for channels that it does not repeat](bugs/relay-vouches-for-other-channels.md)
- [A relay that cannot send the keys vouches for every channel](bugs/relay-cannot-send-keys.md)
- [A hub takes a relay's choice of channels for a failure](bugs/hub-refuses-channels-left-out.md)
- [One standby's view overrules a witness that reads](bugs/standby-overrules-a-reading-witness.md)
- [Publishing resumes 20 s late after a witnessed fade](bugs/slow-resumption-after-a-witnessed-fade.md)
- [A removed token went on reading](bugs/removed-token-still-read.md)
- [A load took keys and numbers that a spreadsheet had changed](bugs/resaved-files.md)
- [A confirmed restore was undone, and `reunite` could not be repeated](bugs/restore-confirmed-too-soon.md)
- [A restore on an emptied server passed over servers that were added](bugs/restore-passes-over-added-servers.md)
- [A restore filled in publishers with lenient defaults](bugs/restored-publishers-by-default.md)
- [Results left after they had waited past their check](bugs/results-after-their-check.md)
- [After the clocks have been ahead, a roll deletes keys before their grace is over](bugs/roll-after-fast-clocks.md)
- [A router's refusal is forgotten when its errors are shared](bugs/routers-refusal-forgotten.md)
- [A choice on one row changed other rows and other portfolios](bugs/row-choices-spread.md)
- [A lost seal was not mended after a restore](bugs/seal-of-an-earlier-lineage.md)
- [A session that had reopened was closed again](bugs/session-closed-again.md)
- [A terminal served values that nobody had published](bugs/solved-page-of-a-later-version.md)
- [A source belonged to whoever had its publisher's name](bugs/source-owned-by-name.md)
- [`add-channel` reports success for a channel that a restore took away](bugs/split-called-done-after-restore.md)
- [A watch ended because its program could not stand in for the daemon](bugs/stand-in-without-a-folder.md)
- [A successor trusts a destination that no witness hears](bugs/successor-trusts-an-unwitnessed-destination.md)
- [`survive` revived seats, and it and `recover` signed with a retired key](bugs/survive-revived-seats-and-keys.md)
- [The log was trimmed past the second site's checkpoint](bugs/trim-past-the-second-site.md)
- [One publisher could stall the feed, or fill a server's memory](bugs/unbounded-work-for-publishers.md)
- [A key in an unpaid channel was valued as another instrument](bugs/unreadable-key-respelled.md)
- [A power cut soon after the first start emptied the bundles](bugs/unsynced-bundle.md)
- [The upgrade from 0.4.0 hid dead publishers](bugs/upgrade-hides-dead-publishers.md)
- [After the upgrade from 0.4.0, a roll left out a row or a column](bugs/upgrade-reads-files-otherwise.md)
- [Writes are acknowledged against a witness's word](bugs/witnesses-overruled.md)
- [A late sender took more batches than it could air](bugs/late-sender-takes-too-much.md)
- [One log of edits stood for all in the count of memory](bugs/one-log-counted-for-all.md)
- [Large packets took a snapshot's few reports](bugs/large-packets-end-snapshots.md)
- [Old values outgrow their quarter of a small cache](bugs/old-values-outgrow-a-small-cache.md)
- [Other commands under a used number were acknowledged, and never applied](bugs/other-commands-under-a-used-number.md)
- [A sequence numbered from 0 lost its first batch](bugs/052-sequence-from-zero.md)
- [A damaged member's id was cast from a real number](bugs/damaged-member-id.md)
- [A committed number was called refused, and the next batch was lost](bugs/retry-under-narrower-rights.md)
- [A roll did not list some of its file's keys, and another source deleted them](bugs/keys-that-a-roll-did-not-list.md)
- [An abandoned roll stayed unfinished though its file was rolled again](bugs/rerun-did-not-end-a-roll.md)
- [Replays through a lossy uplink used up a small report's 10 s](bugs/replays-use-up-the-deadline.md)
- [Scans in a small cache waited for one another for ever](bugs/scans-wait-for-one-another.md)
- [The lists of an empty arena kept a scan from ending](bugs/empty-arena-starves-scans.md)
- [The announced cycle was too long after a takeover from a lagging bookmark](bugs/cycle-after-a-lagging-bookmark.md)
- [Full records were passed over as remarks or totals](bugs/records-taken-for-remarks.md)
- [With `--columns`, a first record was dropped as a header, and a header was kept as a record](bugs/first-record-as-header.md)
- [A trailer overwrote the record whose key was its label](bugs/trailer-overwrote-a-record.md)
- [A load took a file in which every price was tenfold](bugs/tenfold-prices.md)
- [A broadcaster that could not send kept the feed off the air](bugs/mute-broadcaster.md)
- [A publisher whose writes were all refused looked live](bugs/refused-writes-hid-silence.md)
- [A batch that was left open committed with the next](bugs/nested-multi.md)
- [The manual's way back from a restore lost updates and forgot the air](bugs/way-back-from-discards.md)
- [`data/discarded` appeared with no restore, and came back once removed](bugs/discards-without-a-restore.md)
- [`restore` failed on a bundle that had no certificates yet](bugs/restore-before-certify.md)
- [A member left while its promotion was committing](bugs/promotion-given-up.md)
- [A watch through a daemon ended after Ctrl-Z](bugs/watch-after-ctrl-z.md)
- [A terminal gave up a hole while no replay could reach it](bugs/hole-given-up-in-the-dark.md)
- [A gap went unnoticed when a replay began past awaited rows](bugs/replay-past-awaited-rows.md)
- [A file with semicolons and decimal commas was split at the commas](bugs/separator-tie.md)
- [The second of two joined exports filled the wrong fields](bugs/joined-files-in-another-order.md)
- [Dates were stored as moments of 1970 under a remembered unit, and weeks as 1 January](bugs/dates-read-as-seconds.md)
- [A given date format did not replace the remembered one, and a remembered key lost a part](bugs/remembered-options-outranked.md)
- [A load failed for good with "split it"](bugs/parts-never-split.md)
- [`create --records -` did not read standard input](bugs/create-from-standard-input.md)
- [Four restarts in one blackout made terminals reload](bugs/restarts-in-a-blackout.md)
- [Earlier loaders deleted others' keys on today's servers](bugs/earlier-loaders-not-refused.md)
- [Batches that read could fill the log's quota](bugs/reads-fill-the-log.md)
- [A short file gave up shared keys, which another source then deleted](bugs/short-file-gave-up-shared-keys.md)
- [An old key among a day's additions never expired](bugs/additions-kept-an-expired-key.md)
- [A remark with a key in its second cell overwrote that record](bugs/remark-with-a-key-overwrote-a-record.md)
- [A count or a total that was not recognised on the first day was never checked](bugs/figures-never-checked.md)
- [What held by chance on a source's first day refused its later rolls](bugs/chance-facts-refused-rolls.md)
- [What fresh seeds found in small caches](bugs/fresh-seeds-in-small-caches.md)
- [A snapshot refused a field, and then took a version that had it](bugs/snapshot-caught-refusal.md)
- [A report that a successor completed did not count as sent](bugs/report-completed-by-a-successor.md)
- [A batch was acknowledged before any one receiver had its whole report](bugs/report-heard-in-two-halves.md)
- [A full page refused new keys for ever on a slow link](bugs/012-full-page-on-a-slow-link.md)
- [A stuck publisher that still pinged looked live](bugs/024-stuck-publisher-looks-live.md)
- [The bench called every restart of all servers a broken promise](bugs/bench-and-new-lineages.md)
- [Watches took a small cache past its limit](bugs/watches-pass-a-small-cache.md)
- [Seven faults in the first fixes to starts and restores](bugs/starts-after-the-first-fixes.md)
- [A server that the others did not list became a voter](bugs/unlisted-server-voted.md)
- [A new lineage's replay voided a terminal's floor](bugs/replay-below-the-floor.md)
- [A command outlasted its `--timeout` if its daemon hung](bugs/timeout-with-a-hung-daemon.md)
- [A slow reader kept the daemon from stopping](bugs/slow-reader-held-up-a-stop.md)
- [`transact` failed if its function caught a refusal](bugs/transact-caught-refusal.md)
- [A restore that was given up with `replace` still won with three servers](bugs/replaced-restore-won-with-three.md)
- [The advice and `recover` passed over a checkpoint of a later lineage](bugs/later-lineage-with-a-lower-version.md)
- [A restore below the others' lineage was dropped without a word](bugs/restore-without-effect.md)
- [Cutting servers from the settings lost acknowledged updates](bugs/shrinking-lost-writes.md)
- [A new publisher got the receipts of a forgotten one](bugs/forgotten-publishers-receipts.md)
- [A restore left a credential that only the other servers listed](bugs/restore-missed-a-credential.md)
- [One server's settings kept a credential, or revived it](bugs/one-server-decided-on-a-credential.md)
- [A server that was upgraded late stopped the whole feed](bugs/late-upgrade-barred-the-feed.md)
- [`recover` as root left a feed that did not start](bugs/recover-as-root.md)
- [Another feed's data folder destroyed the good logs](bugs/data-of-another-feed.md)
- [After reports were given up, a new write was acknowledged before terminals could read it](bugs/new-writes-after-a-give-up.md)
- [A closed connection's plain write still undid a later one in five ways](bugs/closed-connections-still-undo.md)
- [A server with a full disk said that it was ready, and refused every write](bugs/ready-with-a-full-disk.md)
- [The status said healthy of a feed that the next crash or restart would stop](bugs/healthy-until-the-next-crash.md)
- [Loads of an empty file kept a publisher looking live](bugs/empty-file-hid-silence.md)
- [A pinned valuation put its own time out of reach](bugs/pinned-valuation-spoilt-its-time.md)
- [A prefix that ended within a letter failed through a daemon](bugs/half-a-letter-through-a-daemon.md)
- [The audit took a joining server for a voter](bugs/audit-took-a-joining-server-for-a-voter.md)
- [A recovery passed over a damaged log that held more](bugs/recovery-passed-over-a-damaged-log.md)
- [A recovery passed over a survivor that had kept running](bugs/recovery-passed-over-a-running-survivor.md)
- [`members` named no disk while a server was off, and `status` overlooked added servers](bugs/members-and-status-with-absent-servers.md)
- [`rotate-key` replaced a link with a copy of the root key](bugs/root-key-through-a-link.md)
- [An interrupted `backup` left a folder behind](bugs/interrupted-backup-left-a-folder.md)
- [`backup` hung for five minutes when the quorum went](bugs/backup-waited-for-a-version.md)
- [`restore` did not say whom it left revoked](bugs/restore-silent-on-the-revoked.md)
- [A disk that was out of inodes, or very slow, kept every server down](bugs/failing-seeder-kept-all-down.md)
- [A running server did not notice damage to its promise file](bugs/promise-damage-unnoticed.md)
- [One read-only disk turned a passing stall into a lasting outage](bugs/read-only-disk-and-a-stall.md)
- [`replace --confirm-off` reported a quorum that had just gone](bugs/replace-claims-a-quorum.md)
- [Three of five stayed down after two of them restarted together](bugs/removal-without-a-quorum.md)
- [One start with a wrong clock decided later ranks](bugs/old-disk-after-a-flat-battery.md)
- [A restore that was given up just after its seed drew the wrong advice](bugs/wrong-advice-after-a-seeded-restore.md)
- [Sixteen files left a feed unlike themselves](bugs/files-that-spoiled-a-feed.md)
- [A full cache gave up the block of reports that was arriving](bugs/002-repeat-hides-arriving-block.md)
- [The announced cycle was over a quarter too long](bugs/003-cycle-too-long.md)
- [A legal batch was refused because of its splits](bugs/015-batch-refused-for-its-splits.md)
- [One known symbol let a wrong file replace the saved portfolio](bugs/021-wrong-file-replaces-portfolio.md)
- [A function of thousands of single reads barely advanced](bugs/025-many-small-reads.md)
- [A restore or a recovery revived a revoked credential](bugs/033-restore-revives-credential.md)
- [Removing the last publisher opened a feed at its next restart](bugs/036-last-publisher-opens-feed.md)
- [One flipped bit in a stopped member's database lost acknowledged writes](bugs/048-flipped-state-key.md)
- [One flipped bit in a running member's database gave two broadcasters](bugs/049-running-member-forks.md)
- [With every disk put back, a terminal mixed two histories](bugs/050-old-disks-fork.md)
- [A connection's writes changed places across AUTH](bugs/053-order-across-auth.md)
- [A finished load committed again later](bugs/054-abandoned-load-batch.md)
- [A killed restore left a checkpoint that `recover` preferred to the log](bugs/055-interrupted-restore.md)
- [The key ledger had no bound](bugs/056-ledger-without-bound.md)
- [Servers wrote what they could not read back](bugs/056-written-but-unreadable.md)
- [A retry was acknowledged before its pages had aired again](bugs/057-acknowledged-before-pages-aired.md)
- [A revoked credential wrote through a server that had been away](bugs/058-revoked-write-commits.md)
- [A credential that the broadcaster never listed was never revoked](bugs/059-unrostered-credential.md)
- [A crowd of idle connections shut the peer and supervisor ports](bugs/060-crowded-ports.md)
- [A lagging server, or an open MULTI, used an old schema](bugs/061-old-schema.md)
- [A snapshot had fields that were added after its version](bugs/062-snapshot-fields.md)
- [Ctrl-C lost an update of a Python watch, or a piece of a scan](bugs/063-interrupted-update.md)
- [An answer at a past time left out silent publishers](bugs/064-past-pin-silent.md)
- [A late beacon brought back a longer cycle](bugs/065-late-beacon.md)
- [The newest receipts were dropped, and a committed batch got ERR](bugs/066-newest-receipts-dropped.md)
- [A default multiplier of zero valued a line at nothing](bugs/067-default-multiplier-of-zero.md)
- [Some encodings lost a file's last letter](bugs/068-last-letter.md)
- [Parts of a time were misread](bugs/069-misread-times.md)
- [A roll with `--server` deleted another publisher's records](bugs/070-roll-from-afar.md)
- [A roll adopted another source's series](bugs/071-roll-adopts-series.md)
- [One record ended the table](bugs/072-record-ends-table.md)
- [Remembered `columns` overrode a file's own header](bugs/073-remembered-columns.md)
- [One roll ended another's unfinished load](bugs/074-roll-clears-another.md)
- [A roll deleted keys although its file showed that it was short](bugs/075-short-file.md)
- [A column in pence filled a field in pounds](bugs/076-pence-as-pounds.md)
- [A column or a word got the wrong meaning](bugs/077-words-with-the-wrong-meaning.md)
- [The check of a file's own figures switched itself off](bugs/078-checks-that-switched-off.md)
- [Rows were counted that are not held, or dropped that are](bugs/079-rows-counted-or-dropped.md)
- [Titles, codes and weights went unread](bugs/080-signs-that-went-unread.md)
- [One legal batch deposed every broadcaster in turn](bugs/081-one-batch-deposes-broadcasters.md)
- [Repeats of one batch number took gigabytes](bugs/082-repeats-take-gigabytes.md)
- [A legal SCAN pattern stalled the feed](bugs/084-scan-pattern-stalls-feed.md)
- [One full disk kept every server down after a stop of all](bugs/085-full-disk-stops-start.md)
- [A restarted server fetched checkpoints for ever](bugs/086-never-catches-up.md)
- [SIGTERM left committed batches unanswered](bugs/087-sigterm-left-batches-unanswered.md)
- [Publishers could not connect by IPv4 to a name that also has an IPv6 address](bugs/088-publisher-port-on-ipv6.md)
- [`transact` spun to its deadline, and blocked every other read](bugs/089-transact-spins.md)
- [A Python program crashed at exit while a daemon thread was reading](bugs/090-python-exit.md)
- [A unicast line kept a multicast line's pages from being read](bugs/091-mixed-lines.md)
- [A read that repeated a field or a key took gigabytes](bugs/092-repeated-names.md)
- [Recoding took memory without bound](bugs/093-recoding-memory.md)
- [On a busy core the recoder stalled reads and `close`](bugs/094-idle-priority-recoder.md)
- [A small watch was refused after others had read its keys whole](bugs/095-small-watch-refused.md)
- [A terminal whose state folder was deleted never answered again](bugs/096-state-folder-removed.md)
- [`with_snapshot` ignored its timeout and its canceller](bugs/097-with-snapshot-wait.md)
- [Regular large batches kept the announced cycle at a fifth of the real one](bugs/098-cycle-too-short.md)
- [Once deletes had closed a page, a cold scan waited four turns](bugs/099-scan-after-deletes.md)
- [The daemon cut off a slow but steady reader](bugs/101-slow-reader-cut-off.md)
- [A legal read got ERR behind pipelined writes](bugs/103-read-behind-writes.md)
- [Commands gave less through a daemon than by themselves](bugs/104-daemon-differs-from-own-terminal.md)
- [The manual's gap was not the design's](bugs/105-gap-definition.md)
- [A bar inside cells was taken for the separator](bugs/106-bar-as-separator.md)
- [Lost output and bad options were not reported](bugs/107-unchecked-output-and-options.md)
- [The page's words misled](bugs/110-page-wording.md)
- [`create --send-to` made a feed that refused all writes, with no hint](bugs/110-send-to-gave-no-hint.md)
- [The manual's rebuild turned TLS off](bugs/111-rebuild-drops-tls.md)
- [Any figure bore out a contract, and a second price unvalued a share](bugs/any-figure-bore-out-a-contract.md)
- [`backup` waited five minutes on a server that could not write a checkpoint](bugs/backup-waited-for-a-failed-checkpoint.md)
- [Cents written as `USd` were taken for dollars](bugs/cents-taken-for-dollars.md)
- [A publisher could get keys deleted that it may not delete](bugs/claims-beyond-rights.md)
- [`COMMITTED` was sent before the batch had aired](bugs/committed-before-aired.md)
- [`create` forgot the options for columns that its file lacked](bugs/create-forgets-options.md)
- [Ctrl-C just before a timeout became `RuntimeError`](bugs/ctrl-c-at-a-timeout.md)
- [Ctrl-C was lost, or late, when threads shared a transaction or a scan](bugs/ctrl-c-with-shared-reads.md)
- [Damage on etcd's leader reached every server that restarted](bugs/damage-spread-from-leader.md)
- [A high `design_loss` on a slow link refused every write](bugs/design-loss-fills-the-air.md)
- [A large report took a small cache past its limit](bugs/102-large-report-passes-cache.md)
- [Many large answers at once had no bound in the daemon](bugs/many-large-answers.md)
- [Commands could not find a daemon behind an old announcement](bugs/stale-announcement.md)
- [One failed checkpoint ended all later ones, silently](bugs/failed-checkpoint-ended-all.md)
- [A terminal that was tuning in refused a field that the feed had](bugs/field-refused-while-tuning-in.md)
- [Signs and descriptions in holdings went unread](bugs/holdings-marks-and-descriptions.md)
- [Holdings that were still misread or needlessly doubted](bugs/holdings-still-misread.md)
- [On slow disks, a flood of batches after a hole stalled the feed](bugs/holes-stalled-the-feed.md)
- [Some popular keys missed the first turns of the hot disk](bugs/hot-records-at-the-start.md)
- [A server that hung as a learner kept every other out](bugs/hung-learner-kept-others-out.md)
- [An ignored step of the clock was saved, and hid a late link](bugs/ignored-step-hides-late-link.md)
- [A clock that was set right by over 160 s was ignored, and old prices passed as fresh](bugs/corrected-clock-ignored.md)
- [The reports that are always kept took a small cache past its limit](bugs/least-ring-passed-the-limit.md)
- [After a restart of all servers, a pin at a past time got a version of the present](bugs/past-pin-after-a-restart.md)
- [A prefix watch that fits was refused when keys in it were removed](bugs/watch-refused-for-its-reserve.md)
- [A snapshot that is tried again never finished in the least cache](bugs/007-retries-never-finish.md)
- [Reads of a busy feed never ended in 200 ms bursts of loss](bugs/005-reads-in-short-bursts.md)
- [Reads starved on a full, slow link with fades](bugs/011-reads-on-a-full-link.md)
- [After Ctrl-C, a Python scan gave a piece of any age as fresh](bugs/interrupted-piece-too-old.md)
- [An interrupted take-over stranded its expired keys](bugs/interrupted-take-over.md)
- [A long interval kept a total on the screen after the air stopped](bugs/interval-hides-staleness.md)
- [A key without values was taken for a title](bugs/key-taken-for-title.md)
- [A load that spanned a restore left the feed unlike its file](bugs/load-across-restore.md)
- [A load amid a roll's parts leaves two files mixed](bugs/load-amid-a-roll.md)
- [A load could not clear a text](bugs/load-cannot-clear-text.md)
- [`kestrel local` stopped on a hang-up, even under `nohup`](bugs/local-under-nohup.md)
- [Lowering the rate while a large report was unheard stopped the feed](bugs/lower-rate-stopped-the-feed.md)
- [A multiplier of 100 passed for the yen's rate](bugs/multiplier-taken-for-a-rate.md)
- [A valuation showed names of another version, or none at a pinned time](bugs/names-of-another-version.md)
- [An open MULTI wrote into another field after a restore](bugs/open-multi-across-restore.md)
- [A range at a pinned time, or several large reads at once, took a gigabyte](bugs/pinned-range-unbounded.md)
- [The page stayed live for seconds with a large portfolio and a hung terminal](bugs/109-page-live-while-terminal-hangs.md)
- [A large valuation was older than it said](bugs/large-valuation-older-than-it-says.md)
- [A valuation took the rules of a later version](bugs/valuation-by-later-rules.md)
- [A pinned valuation gave no total when its names were late](bugs/pinned-total-lost-for-names.md)
- [A watch through a daemon ended when its reader paused](bugs/watch-ends-when-its-reader-pauses.md)
- [A mark for no price was rounded, and valued as a price](bugs/no-value-rounded.md)
- [A suspended command printed old answers from its daemon](bugs/old-answers-after-a-suspension.md)
- [A large valuation's watch ended at a new field or rate](bugs/large-watch-beside-its-successor.md)
- [Names took the time that a valuation's rates needed](bugs/names-before-rates.md)
- [Small bodies of no stated length got 429](bugs/small-chunked-bodies-refused.md)
- [Six small departures from the manual in commands and the daemon](bugs/commands-and-the-manual.md)
- [A field named `sent_ns` broke a read through a daemon](bugs/field-named-sent-ns.md)
- [Totals could not be converted to pence](bugs/totals-in-pence.md)
- [A pinned valuation was given after its snapshot had ended](bugs/pinned-total-after-expiry.md)
- [A watch through a daemon printed old totals as fresh](bugs/queued-lines-printed-as-fresh.md)
- [`recover` preferred a checkpoint of a lost branch to the sound log beside it](bugs/recover-took-a-left-branch.md)
- [A flood of refusals made entries that could not commit](bugs/refusals-stall-feed.md)
- [A relative state folder moved with the working directory](bugs/relative-state-folder.md)
- [A remembered decimal mark misread a file of the other style](bugs/remembered-decimal-mark.md)
- [A repeat of a report's first section ended a silence](bugs/repeated-section-ends-silence.md)
- [After a restore on a server with little room, the others never started](bugs/restore-on-cramped-disk.md)
- [A roll in parts deletes a key that was listed again meanwhile](bugs/roll-deletes-a-relisted-key.md)
- [A pinned valuation used the rules of a later version](bugs/rules-after-a-pin.md)
- [Every heartbeat carried all the publishers' rights](bugs/rights-in-every-heartbeat.md)
- [One piece of a whole scan could be 90 MB](bugs/scan-piece-unbounded.md)
- [Files that said that they were short still deleted](bugs/short-files-still-deleted.md)
- [A restarted server gave a quiet publisher a new deadline](bugs/silence-forgotten-at-a-restart.md)
- [A lossy line spoilt a perfect one that was behind it](bugs/skewed-lines.md)
- [A second bundle's old ledger claimed keys that RESP had listed again](bugs/stale-bundle-ledger.md)
- [Stray quotes hid rows if lines ended with a separator](bugs/stray-quotes-and-trailing-separators.md)
- [After a large turnover, `--take-over` kept every expired key](bugs/take-over-keeps-expired-keys.md)
- [Rolls never deleted the keys that a plain load had added](bugs/additions-never-expired.md)
- [A roll deleted under a line that said, in new words, that its file was partial](bugs/roll-under-a-new-line.md)
- [A usual line's number stopped a whole file's roll](bugs/usual-number-stopped-a-roll.md)
- [Prices were stored as 1.00 when most rows were shifted](bugs/most-rows-shifted.md)
- [Pence were stored as pounds under `Prices (GBp)`](bugs/unit-in-a-title.md)
- [A loader of another release failed with no useful message](bugs/loader-of-another-release.md)
- [A sound zip that was written to a pipe was called cut short](bugs/zip-from-a-pipe.md)
- [A file that was cut within a row's last cell looked whole](bugs/cut-within-the-last-cell.md)
- [A file that was cut straight below a section's heading deleted that section](bugs/cut-below-a-heading.md)
- [A changed title went unread if the roll deleted nothing](bugs/changed-title-without-deletes.md)
- [An error message passed for a new listing, and a new listing for a message](bugs/message-or-new-listing.md)
- [Two stray quotes hid rows from a roll](bugs/stray-quotes.md)
- [A roll deleted a listing that had moved to another source](bugs/roll-deletes-a-moved-listing.md)
- [Short files had the outline of whole ones](bugs/short-files-with-the-usual-outline.md)
- [A file that was cut within a whole number stored its first figures](bugs/whole-number-cut.md)
- [Whole exports were refused that release 0.3.0 took](bugs/whole-exports-refused.md)
- [After a roll with `--prefix`, expired keys stayed for good](bugs/prefix-split-a-series.md)
- [Two threads on one Python scan, or in one transaction, corrupted memory](bugs/threads-in-scan-or-transaction.md)
- [A failure on most of a server's threads aborted it](bugs/threads-without-a-catch.md)
- [A ticker that was spelled like a column ended the table](bugs/ticker-like-a-column.md)
- [The advice for a changed trailer deleted another source's records](bugs/trailer-advice-deleted-another-source.md)
- [`transact` stayed stale until its deadline after a new lineage](bugs/transact-after-new-lineage.md)
- [Two rolls at once left a mix of both files](bugs/two-rolls-at-once.md)
- [Two `rotate-key` at once shared the root key's temporary file](bugs/two-rotations-at-once.md)
- [Units, hours and decimal marks were still misread](bugs/units-hours-and-marks-misread.md)
- [Signs, totals and cash went unread under other headers](bugs/unlisted-value-headers.md)
- [A series from an earlier release never learnt its columns or its trailer](bugs/upgraded-series-never-guarded.md)
- [A watch's lines grew old in a slow pipe](bugs/watch-behind-a-slow-pipe.md)
- [Whole files were refused for their titles and trailers](bugs/whole-files-refused.md)
- [Pipelined new keys on a wide schema were refused](bugs/wide-new-keys-refused.md)
- [A number 0 under one credential made another's 1 a hole](bugs/zero-across-credentials.md)
- [One flipped bit in a promise lost acknowledged writes](bugs/damaged-promise.md)
- [Two starts from copies of one disk can draw the same lineage](bugs/031-same-lineage-twice.md)
- [An abandoned site of three servers took the feed back](bugs/abandoned-site-took-feed.md)
- [A restart of all servers makes every terminal reload](bugs/reload-after-a-restart-of-all.md)
- [A restore that was given up won at a later restart of all](bugs/given-up-restore-won-later.md)
- [A given-up restore of another site's backup won at the next start of all](bugs/given-up-restore-from-another-site.md)
- [gRPC's waits followed the wall clock](bugs/rpc-waits-on-the-wall-clock.md)
- [The audit finds the announced cycle too long after a restart of all servers](bugs/announced-cycle-after-a-restart-of-all.md)
- [After a double loss, the advice passed over a later checkpoint](bugs/recover-passed-over-a-checkpoint.md)
- [A pause right after a reply hid the wait of a closed connection's write](bugs/pause-right-after-a-reply.md)

## Measurements of earlier releases

These pages were part of earlier manuals: the first of 0.6.0's, and the rest of 0.2.0's. Each says which release its commands and figures describe.

| Page | What was measured |
|---|---|
| [performance-0.6.0](measured/performance-0.6.0.md) | 0.3.0 to 0.6.0: the grid, real processes, the interfaces, the servers and compression |
| [performance](measured/performance.md) | 0.2.0 against 0.1.0, large reads, and 1,000 terminals on one machine |
| [weather](measured/weather.md) | Gaps, fades, steady loss, overload, and the share of the air for old versions |
| [growth](measured/growth.md) | 0.2 to 20 million records, and 2,000 to 200,000 updates a second |
| [fault-runs](measured/fault-runs.md) | Failover under each kind of fault |
| [separate-machines](measured/separate-machines.md) | Power loss and cuts on up to 24 machines |
| [crowd](measured/crowd.md) | 300,000 modelled terminals |
| [timings](measured/timings.md) | Publishing, importing, backups, the APIs, the log, the store, udpcast and the audit's counts |

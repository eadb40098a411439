# What the simulations found

**The problem.** The cores can go wrong in ways that need three or four rare events at once, and a run on real
processes tries a few dozen faults in ten minutes. The cores own no socket or clock, so they can be run under a
seed: about a minute of faults in a second of one core.

Each seed leaves out about half of the kinds of bad weather, so that some runs go deep into the rest. Feeds are
small and links slow, which makes overload, splits and full caches common.

## Found in the product

No seed has produced a wrong value or a step back. Seeds change meaning with the code, so they are not listed.

| Finding | How often | Outcome |
|---|---|---|
| Under overload on a slow link, pages arrived 10 to 50 s behind the reports. Terminals kept 1.5 s of reports, so no page could be brought forward and reads never finished. | 4 in 4,500 seeds | Terminals now keep reports for as long as pages are late, up to a bound. The rest is under "Starved seeds". |
| A terminal that started while reports were queued for over 2 s blamed its own clock for as long as the overload lasted. | 2 in 4,500 | The beacon carries the last commit's time. |
| Pinned answers were up to 7 ms older than two cycles, because measured age errs low by the least delay. | 4 in 4,500 | The limit allows for that doubt. |
| A block without the certificate overtook the one with it, so a listener that lacked the key lost a version. | 1 in 4,500 | Fixed in the sender. |
| Changing the rate refilled the token bucket, and that second passed the rate by up to 1.5%. | 10 in 800 | The bucket starts from the last poll. |
| Old versions that named a new field, heard before its beacon, made a terminal drop its whole cache. | 1 in 4,600 | They are skipped. |
| The crowd showed 0.85 gaps a second in every terminal at 1% loss, nearly all under 100 ms: a report that needed its parity was overtaken by the next. | Always | Each report now finishes before the next begins. Ten real terminals went from 1,380 gaps in 177 s to 9 in 136 s. |

## Can it fail?

Twelve bugs were planted in the cores, one at a time, with 200 seeds for each. The first round caught ten. Removing
the age limit went unseen, because every delay in the simulation also broke the sequence of reports, and the gap
logic stopped the answer first. So did removing the wait after a start, because a restarted terminal never heard
anything older than what it had returned. Both needed a line that is whole but late. With that added:

| Planted bug | Seeds that failed |
|---|---|
| Silence is no gap | 120 |
| Pages stay trusted after a skip | 87 |
| Open reads keep their values after a skip | 84 |
| A page too old to bring forward is kept | 59 |
| A sender cut from the log keeps sending | 35 |
| A window clears pages that changed | 32 |
| A pin takes old versions from before its row | 9 |
| A window from before the skip is trusted | 8 |
| No age limit | 6 |
| An older lineage is accepted | 4 |
| A suspect page survives a change | 1 |
| No wait after a start | 1 |

The last rows show why a few quick seeds are not enough. A third blind spot was found by reading: a terminal answers
contradictory data by starting afresh, which hides the bug from checks on answers. The check for that found the
dropped cache above.

## Where the checks were wrong

- The modelled servers did not hand over after a cut of under a second, as real ones do. That showed as a breach of P1.
- Pins were required to finish under any load. They may abort when old versions outgrow their share of the air,
  so they now get a second try under a light load, and such runs are counted.
- A report heard before any beacon counted as known to the terminal, which cannot yet read it.
- A new sender's first beacon has no version, and the check on age missed the longer cycle that it announced.

## The crowd

A whole terminal core takes a few seconds and 64 MB for each recording, which is too much for 300,000. Counting each
block's losses against its parity would be fast, but would test nothing that ships. The middle way runs the shipped
gathering and gap code on packets without contents, at about 50 ns a packet, and models only the cache. The model
has to follow windows: without them it would reload every page after a long fade.

The guess was that gaps would be rare enough to keep one by one. At one a second for each terminal they were not, so
they are counted by the millisecond.

## The last 10,000 seeds

Seed 1783 reported an answer given after a later report had been heard. A trace showed that only the checker's receiver had rebuilt
that report. It gave up old packets when a block completed, and the terminal does so on every tick, so on a line 4.5 s late the checker
still had packets that the terminal had dropped. Both now expire on each tick.

## Starved seeds

At commit ef52524, seeds 1 to 10,002 broke no promise, but seven never finished their reads: 800, 1090, 3101, 3353, 4789, 6037 and 6788.
We first guessed that terminals lacked only memory for recent reports, and
raised that bound from 512 KB to 4 MB. Four of the six that we tried still starved, so it was put back.

A trace of each page's fate showed three causes. All seven have a link under 0.8 Mbit/s that updates overload, so the disks get
4.5% of it, and 21 bytes of reports overtake each byte of a page. That ratio does not depend on the rate.

| Cause | Cure |
|---|---|
| One step of a disk codes every group of a page at once, and a large page as several frames of rows. The last waited up to 55 s in the queue. | A frame that has waited ten versions is coded again as it leaves. |
| A block has at least 24 packets and a frame up to 64 KB. One block's flight alone lets 0.75 to 1.7 MB of reports by. | Each frame gets a deadline, in bytes of reports. The disks take up to 25% of the air when they would miss it, and admission allows for that. |
| The terminal's estimate of how late pages come halved every 700 versions. The latest page came round every 600, so its reports were always just gone, with 400 KB of room unused. | The estimate decays only while pages are heard. |

The third is why more memory had not helped. We ran the 153 seeds with a link under 1 Mbit/s and the heaviest updates, which include the seven:

| | Reads never finish | Pins need a light load |
|---|---|---|
| Before | 7 | 8 |
| The terminal's cure alone | 7 | 10 |
| The sender's two alone | 1 | 13 |
| All three | 0 | 15 |

The last column rises because a seed that starves never gets as far as its pins. In the seven, pages now arrive at most 12 s behind.
Three other designs were not built. Smaller blocks would be half parity, and a page of keys cannot be cut, since it proves keys
absent. Sending a block in one burst would hold reports past the terminals' deadline for silence. A fixed floor of 25% would
refuse loads that slow links carry today.

## The crowd against real processes

Comparing totals would have shown little: under 1% loss 40 processes had three gaps between them. But the bench's terminals
already record each packet that they drop, so each can have a twin that loses the same ones, and every gap and read can be
compared. The recording is put on the run's clock by the report that came soonest after the link's delay.

The gaps agreed at once. The waits did not:

| Disagreement | Cause | Outcome |
|---|---|---|
| On a small feed, the model waited for ever | It still looked for a page that had been merged away | It uses only pages that last |
| With half the cache, 56 s against a real 15 s | A page moved to a slow kept disk during the read, and real terminals already held it | It follows every beacon |
| With half the cache, 23 s against a real 34 s | The sender had stalled for 2 s, and pages that came 4.4 s late were of no use to real terminals | It ignores pages over 2.5 s late. That figure was chosen on this run. Reads within 1 s went from 264 to 284 of 286. |
| On a second run of the same fades, a turn too quick in many reads | A takeover or a short fade fell during a reload, and a terminal can defer only 1 MB of pages in a gap | It ignores pages that come over 1 s into a gap. Reads within 1 s went from 409 of 463 to 433 with 0.3 s, and 443 with 1 s, so that too was chosen on the run. The p99 for prices went from 3.5 s too low to 16 s too high. The first run had given 457. |
| One gap more or fewer | A twin began in the middle of a fade | It begins when its process did |
| Up to 26 s too slow after a long fade | In all seven such reads, the records that the model lacked were among the 10,000 hottest | Left. The hot disk names its keys only inside coded columns. |
| In that first run, three reads at 0 s against a real 12 to 17 s | The processes were loading pages with no gap open, so we take it that a nearly full cache had evicted them | Left |
| Two gaps in processes alone | They had been starved of the processor for over 0.6 s | Left |
| With 600 processes, 68 gaps against 37 | Listing the gaps showed 31 that closed 0.57 to 1.16 s before they opened. A terminal that is behind opens a gap by the clock, and closes it by the packet's arrival. | The times of events no longer go back (a7de51f). Such a gap still looks empty to the lab, so it is not among those over 100 ms. |

A terminal took 13 ms of a core. A quarter of that drew a random number for each packet. Drawing the distance to the next loss,
and keeping the versions in a vector, made it 10 ms. Half of what is left is the shipped code that gathers packets. Counting the
bulk blocks' losses instead would save most of that, but running the shipped code is the point.

## Two bounds on the checks

| Bound | Verdict of a second reading |
|---|---|
| After two takeovers, P1's 10 s count from the last, up to 30 s in all | Sound. P1 covers acknowledged updates, and none is acknowledged before it is heard. One fault makes at most one takeover, so a single fault is never excused. But the acknowledgement itself is not simulated. |
| At most 2% of the seeds may need a light load for their pins | Sound as a tripwire, but loose: 0.2 to 0.3% do. It is now 1%. It cannot fire on a single seed, and does not check that old versions had really outgrown their share. |

## The air with repair

The terminal's core, repair and the broadcaster were rewritten together. The first 80 seeds on them gave 15 failures.

| Found in the product | By | Cure |
|---|---|---|
| **A wrong value.** A snapshot read a field that was added after its record had been removed, and got the value of the slot's next record. The removal's piece of the report did not name the later group, so the rewind passed over it. | 1 seed in 80 | A piece that empties a slot touches every group of its section. |
| **A step back.** A snapshot named a time before a version that another snapshot had returned. | 3 in 80 | Snapshots' answers raise the terminal's floor too. |
| **A wrong version.** With an empty ring, a snapshot that named a past time took the next version. | Reading | It aborts. |
| A model in a later coding counted as a contradiction, and dropped the cache. | Reading | It is passed over. |
| **A scan that never ended.** While reports queued, pages of keys aired ahead of them, and each airing replaced the last before the reports reached it. | 1 in 400 | A page that a scan holds is not replaced by one that is ahead. |
| Small caches passed their bound: by blocks in flight, reports behind a hole, replaced models, and keys of finished reads. | 26 in 500, then 3 more | Each is given up as a last resort. |
| Large forged repair packets could push out 290 KB of pages. | 2 in 1,500 | Their bytes are bounded, and not only their count. |
| Making packets smaller passed the rate by 0.03% for a second. | 1 in 200 | The new bucket starts in debt. |

A cache cannot be held below one report and one block of each channel, and still make progress. Dropping a report that
is too large would keep the bound, but a feed with frequent large batches would then starve every read. So the check allows
those, and 200 KB for models and tables, where that is more than the cache.

### P5, item by item

An item that is served without being reloaded shows as a wrong value only if it changed. So the checker now keeps its own
evidence: which reports were heard, what repair could have reached, and which pages, rows and windows came. It raised three kinds
of false alarm, all because a terminal short of memory gives up blocks that the checker's receiver keeps. The two then
complete or salvage a block at different moments. The checker now takes the terminal's count of blocks as its cue.

### Can it still fail?

We planted 23 bugs of `tests/planted_bugs`, with up to 120 seeds for each. The seeds caught 17, the last at seed 61.

| Not caught | Why, and what was done |
|---|---|
| A repair packet is used without its digest | The report's checksum stops a wrong answer, and nothing objected to the lost cache. A story now does, and fails with the bug. |
| A page older than the ring is taken | No page came that late, so spells of late pages were added. The next 98 seeds still missed it. |
| One part of the old values stands for all. Two streams are mixed. A window is read one version too far. Saved pages come back as current. | Not looked into. Each has a unit test. |

One real bug got past the seeds: a copy that outlived its read made an unwanted group valid. Readers that give up and ask again
were added, but 98 seeds with that bug planted missed it too. The seeds do not replace the unit tests.

Line coverage of 150 seeds showed that they reach page logs, recoding and compaction, but never the disks of rows. A tenth of the seeds
now have bulky records, and the scan that never ended came from one of those.

### The crowd

With the shipped repair a terminal took 70 ms of a core for 70 s of air, or six core-hours for 300,000.

| Option | For each terminal | Gaps in 400 terminals | Given up | Time unable to answer |
|---|---|---|---|---|
| Solve the equations with the shipped code | 70 ms | 6,184 | 20 | 7.98% |
| Count equations against missing rows | 2 ms | 6,234 | 20 | 7.94% |

Most of the crowd now counts, and an evenly spread part still decodes. Only that part can show an unnoticed gap.

### Left open

Seed 383 at f21eeb3 never finishes a read. Its cache is 189 KB, less than a terminal accepts, with packets of 9,000 bytes and
an overloaded link. Pages arrive 10 to 22 versions late, which we take to be more reports than that cache can keep. Whether a cache of
256 KB can starve in the same way was not tried.

Pins need a light load in 11 of 800 seeds, against 0.3% on the former air, and that trips the limit of 1%. The seeds are harsher
now, and the two causes have not been told apart. One earlier seed failed outright that way, on a terminal that held no pages.

## Blocks that a small cache gives up

The check of P5 once excused any block that a terminal said it had not had, provided that it had ever said it was nine tenths full.

| Tried | Result |
|---|---|
| No excuse at all | 63 of 10,004 seeds fail. In the nine that were traced, the cache was 163 to 275 KB, with records of 400 bytes to 2 KB. |
| A terminal that never gives up a block of reports | It breaks the cache's bound instead, by up to five times. |
| **An excuse only while the sizes on air show that the cache cannot hold what is arriving** | Chosen. It applied to about 220 blocks in 1,000 seeds. Such a terminal is still held to the blocks that it counts. |

## Why some pins need a light load

Of 16 such seeds among the first 1,000, 15 made old values at 2 to 37 times their share of the air, so these did not air whole. A snapshot
then aborts as soon as it needs a record that its terminal does not hold. Each of those seeds had a cache of under 300 KB.

## Fresh seeds still find faults

About one in 150 failed on 0.5.0, and ten of 6,000 midway to 0.6.0. Four kinds were then known: a cache past its limit, pins that abort in caches under 200 KB, an overstated cycle,
and a repair across streams that the checker does not see. Seeds shift whenever the air changes, so only a scripted test keeps a fault in view.

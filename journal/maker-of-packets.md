# The maker of packets, and whose channels turn fastest

This supersedes "Packets are made 200 KB at a time" in [lanes](lanes.md), and the one cycle for all in [channels](channels.md).

**Every figure is one run, on six cores of a machine whose load was 50 to 150 on 32.** Those of `consolidated` at full size are in simulated
time. After these changes its real processes were played only at a tenth of the size.

## The problem

One lock guarded the stores and every Broadcaster. On 400 Mbit/s an empty version took the broadcaster 10 ms to plan and 17 ms to apply, and a
standby 0.9 ms. A link of 1 Gbit/s was not filled. On `consolidated` the cycle was 68 to 79 s, and whole records [went unanswered](quiet-runs.md).

## The lock

| Option | Verdict |
|---|---|
| A lock and a thread for each channel | Not built. A commit would still wait for each channel's sums, and a lone channel would gain nothing. |
| The maker copies frames to a queue of its own, and so never touches the store | Not built. Pages would be older, and a bookmark's margin would have to grow. |
| **Reports pass through a tray, and the maker only tries the store's lock** | Chosen. Where nothing contends, the Broadcaster behaves as before. |

A logged report has its pieces as they air, so it needs no store. It airs while its version is applied. A version with a new schema, the first after
a start, and one in an older coding take both locks as before. The maker leaves its room and its progress in the tray, and the reports that still lie
there count against that room. It picks no page while one does, so no page is newer than its seal says.

Sums are sparse, so a packet costs only a few microseconds, and nearly all of that is the sums and digests. They alone go to the pool: a manifest's
packets to a task, or 24 sums of a block's repair. The bytes on air are the same.

| At 1 Gbit/s, with 300 MB of noise | The uses' share of the link | Median acknowledgement |
|---|---|---|
| Before, from [lanes](lanes.md) | 65%, 75% | 18, 22 ms |
| With the tray | 67% | 11 ms |
| With the pool too, and again on a less busy machine | 72%, 78% | 14, 12 ms |

The shares leave out the disks' sums and headers, and differ by less than the noise. The monitors use the pool when over 128 datagrams of several channels come at once. That was not measured alone.
On `brief`, with the live code, a profile of 6 s gave the broadcaster 0.71 cores: 0.24 for versions, 0.19 for coding, and 0.07 each for making packets and for sending.

**What failed.** The pool was at first never passed to the BlockMaker, which only a profile showed. A report's size was given to the schedule two bytes
short, and that alone failed a test of snapshots. Several channels admitted by the link's rate however late the maker was, which the old lock had hidden by
slowing the commits. They now count the air that it leaves unused, as a lone channel did.

## Every byte of `consolidated`

A scratch program played the shipped sequencer, stores, Multiplex and terminal cores at full size, with 1% loss and no delay or skew. These are kB/s from 30 to 40 s, with one
cycle for all. D was the busy channel.

| Channels | Market, MB | Changes | Seals and their sums | Rows | Short sums | Repair | Manifests and their sums | Bulk | Of that, pages | All |
|---|---|---|---|---|---|---|---|---|---|---|
| D | 39 | 6,616 | 347 | 6,802 | 480 | 1,699 | 59 | 2,820 | 2,084 | 12,206 |
| A, C, J, O | 339 | 4,094 | 335 | 4,225 | 697 | 1,063 | 385 | 18,841 | 14,626 | 25,544 |
| F, I, K, M | 93 | 1,168 | 211 | 1,198 | 477 | 308 | 121 | 5,802 | 4,285 | 8,117 |
| E, H, N | 25 | 322 | 462 | 139 | 117 | 111 | 50 | 1,703 | 1,247 | 2,582 |
| B, G, L, P | 9 | 117 | 310 | 12 | 12 | 150 | 33 | 861 | 631 | 1,379 |
| All | 505 | 12,316 | 1,663 | 12,375 | 1,787 | 3,331 | 647 | 30,027 | 22,871 | 49,829 |

Small reports lie in their seals. The rest of the bulk is sums and headers (6,000), hot records (803), models (148), old values (105) and windows (98).
So the seven small channels spend 2% of the link on carrying their reports, and were left alone. With enough processor time the link is full, and the planned cycle is 26 s.
The long cycles on real processes were therefore not for want of air. In a profile at a fifth of the size, training took a third of the servers' time after the start.

| Change | Gain by itself |
|---|---|
| A channel rests between trainings as many times longer as there are channels. | By arithmetic, at most a third of a core for all, where it was five. |
| A successor keeps the models that it adopted, if they are a quarter larger than its rough ones. | It spares one training of every channel at a takeover. Not timed. |
| A successor copies only the reports that its repair windows will keep, and on the maker's thread. | By arithmetic about 60 MB, where the engine's thread copied 250 to 450 MB under both locks. Not timed. |

Coding pages took 4 cores in the first turn and 2 after it. A page of the 11 ticking columns takes 370 µs in a call of two pages, 133 in a call of eight, and 77 in one of 32,
if the limit on scratch memory is lifted. Pieces of 32 pages would be over 100 ms of most channels' air, which is more than a bookmark allows for. That was not built.

## Whose channels turn fastest

A first read waits for the part of a cycle that its terminal cannot keep. So each channel now turns as fast as that part is large, for the declared kind that keeps least,
within a factor of three. The terminals had one core, and the large one 1.5. Each read 500 new whole records every 4 s.

| Seconds | One cycle, 76 s of air | By need, 130 s of air |
|---|---|---|
| The planned cycle: the small kinds' channels, the others | 27, 26 | 14, 40 |
| 64 MB, outside the burst | 20 to 22 | 8.8 to 10.5 |
| 64 MB, through the burst | Not played | 18.5 at most |
| 640 MB, from 50 s after power-on until the burst | 1.8 to 3.0 | 1.6 to 2.5 |
| 640 MB, at 38 s from power-on | 1.2 | 4.5 |
| 640 MB, in the burst and after it | Not played | Up to 10.8, and one read was still open after 32 s |
| New prices | No read waited for the air | The same |

The large terminal pays with a longer wait from power-on, and for any page that it loses for good. It spent all its spare time on recoding, and still lacked 2% of the pages.
A quicker cycle also cut the busy channel's repair window to 0.3 s, so a fast channel's windows may now hold 0.4 s of its link. That came after this run.

## Real processes at a tenth

    lab/measure/scripts/large_runs.py consolidated OUT --scale 0.1 --seconds 88 --tail-seconds 12 --skew-ms=100 --kill-broadcaster-at=83

Three servers and 15 terminals shared the six cores, and four to six of the broadcaster's threads were always queueing. All 444 answers were right, and nothing was refused.
The kill in the burst stopped acknowledgements for 0.83 s, and no cache was dropped. **The publishers fell 8.7 s behind. New whole records took 27 s at the median, some in every
group were unanswered, and five of the slow channels were not seen to air twice in 106 s.** New prices took up to 2.2 s. At this size the channels' fixed costs leave the pages 32% of the link, where they have 46% at full size.
The link's busiest second had 41.2 of 40 Mbit/s, and it dropped 161 packets. That was not traced.

## Two faults that this showed

A very slow channel took over 5 s to air its models, and announced that time as a cycle. The bench called it too long, at a fiftieth of the size. No wait now counts before the first page.

The new timing failed a simulated first read at 7% loss in a cache of 256 KB. Of 40 loss seeds it had failed for 8 at 726ce950, and now did for 11. The terminal was
short of memory and kept two thirds of the repair window, so each long sum had some twenty more unknowns.

| Try | Seeds that fail |
|---|---|
| A second spare seal for smaller blocks | 3 of 16, as without it. The test's own seed passed, by luck. |
| A window of 53 KB in place of 78 | 6 of 40 |
| The terminal keeps 100 KB of the first ring in place of 64 | 10 of 40 |
| **The shorter window, and the first ring gets what the other leaves of 128 KB** | 2 of 40 |

## An independent try

A model tester spent 30 minutes on real processes with this design, [lists of words](near-the-cache.md), [the live code](live-code-by-default.md),
and the changes to [the engine](engine-costs.md) and [terminals](terminal-costs.md). Every answer was compared with a model of the acknowledged batches.
In 24 runs with 4.7 million writes, terminals gave 10.7 million records, and servers gave 2.4 million, mostly after restarts and restores. None was wrong, and no feed stopped.
Most runs had loss, fades, paused or killed processes, new fields, backups, and a checkpoint every 2 s. Two ran under AddressSanitizer.

| Aim | What was played |
|---|---|
| Lists of words | 6 runs with listed, unlisted and changing words, most with splits of channels |
| The live code | 6 runs, in caches from 600 KB, with up to 35 readers on each terminal |
| Large entries | 4 runs with batches of 0.8 to 4.4 MB, at up to 250 Mbit/s. Kills were aimed at the 150 ms after one was sent: 13 of the broadcaster, and 28 of an etcd member, mostly the leader. |
| Upgrades from 0.4.0 | 4 runs, under writes |
| Floods | 2 runs at up to 9,000 records a second on 8 Mbit/s, with snapshots |

Apart from those, terminals ran, slept or restarted through 14 rebuilds that changed the lists of words. A feed of 7.5 million records with uniform columns
took 1.8 million writes during checkpoints and backups, and samples were right after three kills and two restores.

A takeover or a restart can end the live code. In two runs on a market of about two caches, with many writes that were not masks, the next broadcaster aired pages from then on.
The likely reason is that it judges by the bounds for entering, which are stricter than those for staying. With no writes, the same market kept the code.

# Overload that does not feed itself

## The problem

On `consolidated`, 0.6.0 took 830,000 to 1,020,000 updates a second, fell up to 43 s behind, and had takeovers with no fault. A study found that
training and page coding took three quarters of the broadcaster, that the version's budget collapsed with distance, and that a standby's memory kept growing.

Small runs below put three servers, their log, four publishers and two terminals on three shared cores. They offer 500,000 updates a second on a million records
in 16 channels and 150 Mbit/s, which is about three times what those cores take. Each is one run.

## Where the time goes

    lab/measure/scripts/overload_runs.py OUT --seconds 20

This offers 3 million updates a second on 4 million records and 1 Gbit/s, with everything on 32 quiet cores. The two builds took turns, three times each. The later one has
everything in this entry and the first form of the flat path, so the gain is of both. No run broke a promise, refused a write or had a takeover.

| | 0.6.0 | After | The limit |
|---|---|---|---|
| Millions of updates taken a second | 1.11, 1.17, 1.18 | 2.36, 2.45, 2.52 | The 3 that were offered |
| Seconds behind at the end | 12.6, 12.5, 13.1 | 4.4, 3.9, 3.3 | |
| Send to readable: median, p99 | 2.1 to 2.2 s, 2.8 to 3.2 s | 0.9 to 1.0 s, 1.4 to 1.6 s | |
| The real cycle | 23, 23, 15 s | 12, 13, 13 s | |
| The broadcaster's cores | 12.5 to 12.7 | 9.0 to 9.2 | |
| Of those, training and coding pages | 5.2 to 10.5 | 1.0 and 1.5 to 2.5 | |
| Planning and storing, and the engine's own thread | 3.3 to 4.7, and 0.3 to 0.4 | 3.6 to 4.0, and 0.45 | |
| The engine's time: planning, waiting for the log, applying | 46 to 53%, 23 to 28%, 20 to 24% | 53 to 55%, 25 to 33%, 15% | |
| Pages on air | 88 to 145 Mbit/s | 127 to 191 Mbit/s | |
| A server's peak memory | 2.9 to 3.0 GB | 3.6 GB | |

The whole machine, with the bench, the terminals and its start, averaged 20 cores, or about 8 µs for each update taken. It was 18. The target of 2.5 µs
for the servers and the log was not measured apart, and is not met: the broadcaster alone takes 3.7 µs, of which planning and storing are 1.7.

The engine is never idle, and on average a third of the machine is. The slowest updates are last because they queue behind that. What stands in the way is that a version's three stages follow one another.
Planning uses under half of its 16 threads, and while the log commits, none works. Planning the next version during the commit would give up to 1.4 times, which is enough for 3 million.
Memory rose, probably since the journal holds 10 s of a feed that is twice as fast. We did not trace it.

## Models

Every server trained a rough first model for each channel, at about 1.5 s each, and the broadcaster then trained 16 lasting ones at once.

| Option | Training, in core seconds | Channels that completed a cycle | Taken a second |
|---|---|---|---|
| As it was | 35 | 7 of 16 | 141,000 |
| Borrow another channel's lasting model where it beats one's own rough one | 32 | 8 of 16 | 142,000 |
| **Learn one rough model for all, and then each channel's own, one at a time** | 18 | All, within 13 s | 131,000 |

The second row was our first guess, and the study's. It missed that a starved server never got past its rough models, so half of the channels aired no page.
The third takes fewer updates because all pages now air. A channel that is unlike the lender codes worse until its turn, which at full size can be a minute after a feed's first start.
We did not measure that. Later trainings also go one at a time with rests, so a successor trains on at most a third of a core.

A model holds words of its records, so a feed with seats lends none. Each server saves its models in `data/models` and starts with them, unless the schema differs.

## Pages

A job had 25 ms of one channel's air, which is a few pages. The study measured four times the cost for those. Above 50 Mbit/s a job now grows with the link, to 64 pages or 200 ms.
Slower links are as they were, since a longer lead ages pages and widens what a takeover airs again. Coded frames also leave while a version is being applied, where they waited for the store.
We did not measure these two apart.

On a fast link the coders keep their priority, and number a third of the threads of a version. The study's idle priority halved the pages.

| Coders on three cores | Their cores, beside the versions' | Taken a second | The longest cycle |
|---|---|---|---|
| 3 | 0.55, 0.56 | 131,000 | 13 s |
| **1** | 0.2, 0.55 | 144,000 | 33 s |

The pool of a version is now sized by the cores that the server may use, and not by the link.

## Retries

With 64 numbered publishers on a full link, one batch had waited 75 s. Once a batch is refused, the rest of its pipeline is doomed, but each still took a fair turn only to be
rejected for the hole. The next try grew overdue behind them. In overload such batches are now refused at once. These are 48 publishers on a full link for 30 simulated seconds:

| Batches in flight | The longest wait: before, after | Records taken: before, after |
|---|---|---|
| 1, of two sizes | 1.3, 1.3 s | 140,000, 140,000 |
| 16 | 1.8, 1.7 s | 22,000, 48,000 |
| 200 | 29.5, 1.7 s | 1,860, 48,000 |
| 60, of two sizes | 29.5, 1.4 s | 12,000, 134,000 |

We also guessed that nameless publishers took each other's kept turns, and kept one for each run. It changed none of ten cases, and was removed. Our first tests had shallow pipelines,
and passed without either change. Only their planted bugs showed that.

## Handovers

| Option | Verdict |
|---|---|
| Excuse a report until the sender has given it out | Built, and dropped. A replay or a large report is also not yet given out, so a cut uplink took 4.6 s to replace, where 4 are allowed. |
| **Excuse the time in which the maker of packets has had no turn** | It is treated as a lapsed lease. One that stays stuck is still replaced, after about 3.2 s. |
| **Keep the air from a server that applies entries as slowly** | Heartbeats say how long that takes. It cures [the known fault](bugs/takeover-among-overloaded-servers.md). |

A slow broadcaster's reports are heard in spurts, so its lag swung about the 4 s limit, and each dip began the 2 s again. It reached 5.4 s with no handover.
While the lapses go on, the count now stops only below 2 s.

Neither 0.6.0 nor this build had a takeover in the runs above, so those rules rest on the simulation. Before they were added, a run with everything on one core, at 25 times what it took, had two handovers
that they do not cover: one for a slow log, and one for an uplink that starved monitors heard badly. That run also aired almost no pages.

## The budget, the log and memory

- The budget now leaves out what a small commit takes. In a model with round trips of 80 ms it settles where it does with 1 ms, where it fell to its floor.
- Trims freed 42 MB/s at most. They now also come whenever half a step has been appended. What they rely on is unchanged.
- With `GOGC=99` for 30, etcd took 1.8 µs an update for 2.5, and 380 MB for 275. We chose 70, by arithmetic, since a fast feed's member would otherwise reach the 640 MiB at which reads are slowed.
- Each channel's journal kept 32 MiB, though reports are given up by the bytes of all channels together. They now share that limit, beside 10 s and what repair needs. No run of an hour was made.
- The writer still reads its own entries back. etcd was a tenth of the small profile, and this is one of its three readers.

## Parsing and forwarding

An update of 176 bytes took 730 to 870 ns in a session without sockets, and takes about 690, on a busy core. The profile is flat: the stored digest is 18%, and no other function passes 12%.
The floor of 94 ns has no digest, rights or replies. Parsing straight to packed bytes would save at most the 18% of building and packing a command, and needs a second path for the rights, so it was not built.
Origins have four threads each, of which the broadcaster's used one core at 2.5 million updates a second.

Forwarding's own work was about an eighth of parsing's in the profile. The rest of its threads' time is gRPC's cost for each call, mostly for heartbeats. At full rate they took 0.45 core, so we left it.

## Freshness on the brief's feed

Nothing was built for this alone, and its targets are not met. These are single runs of `chains` at full size, with three servers and two terminals on three cores. The first build has the
changes to models and pages, and the second also has the flat path and the rest of this entry.

| Milliseconds: median, p99 | First | Second | Target |
|---|---|---|---|
| From sending to the air | 24, 214 | 21, 135 | |
| From sending until readable | 38, 268 | 34, 166 | 22, 80 |

The slowest 1% are the batches of 20,000 records. By arithmetic one takes 55 ms of the link at 14 bytes an update, and 14 ms to parse, which leaves 11 ms for forwarding, planning, the commit and the terminal.
An ordinary update waits 12.5 ms for its version. A shorter interval [was measured before](server-peak.md#versions-closer-together), and lengthens every read beyond the cache.

Two later runs of `brief` at full size had three servers and one terminal on three cores, for 30 s. That link never [plans ahead](planning-ahead.md), and nothing was changed for it.

| Milliseconds: median, p99 | First | Second | Target |
|---|---|---|---|
| From sending to the air | 21.7, 36.5 | 22.2, 37.3 | |
| From sending until readable | 27.8, 62 | 28.8, 67 | 22, 40 |

The servers' part alone takes the whole target, and 12.5 ms of it is the wait for a version. So the median needs a shorter interval, which the wait for whole records outranks.
The terminal and the bench's link add 6 ms at the median and 25 to 30 at p99. Each run had four gaps, and we take that tail to be lost packets that only a later block mends, but did not trace it.

## A standby's memory

`consolidated` at scale 0.03 ran for six minutes, through three of its bursts. These are the resident megabytes of the two standbys and the broadcaster.

| Seconds, about | 20 | 110 | 200 | 290 | 350 |
|---|---|---|---|---|---|
| Standbys | 295, 284 | 364, 354 | 394, 372 | 415, 386 | 420, 392 |
| The broadcaster | 389 | 526 | 545 | 557 | 561 |

The growth fell from about 45 MB a minute to 5, and had not stopped. No run of an hour was made. At full size a standby's machine used 7.5 to 8 GB with its etcd, and a broadcaster's 9 to 10.

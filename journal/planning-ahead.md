# Planning a version while the last one commits

## The problem

A broadcaster planned a version, waited for the log, applied the version, and only then began the next. On `consolidated` with 32 quiet cores that loop was 90% busy at a million updates a second.
It took 0.43 µs of wall time to plan an update, 0.31 to commit it and 0.16 to apply it, and the burst left publishers 7 to 8 s behind. Across three sites a commit took 46 ms, and the loop waited for it 60% of the time.

## The options

Only the first was built. With P for planning, C for the commit and A for applying, a version took P + C + A.

| Option | A version takes | Verdict |
|---|---|---|
| **Write the version into the store before it commits, keep every reader out, and take it back if the commit fails** | The greater of P + A and C | Chosen. It holds for any batch, and the planner is untouched. |
| Plan on the committed store and an overlay of the last version's edits | The greater of P and C, and then A | Listings and removals move records and change the index, so a feed with tapes would never overlap. Every read of the planner, the ledger and the placement would need the overlay. |
| Give the planner a second store that shares pages with the first | The same as the first | Every ticking page would be copied, an estimated 3 GB at 20 million records, and each version applied twice. |
| Several commits in flight | Less than C | Each entry is conditional on the one before it, and a refusal closes its place for good. Not attempted. |

## How it works

As entry N goes to the log, a job writes N into the store, the loads and the retry table, and plans N + 1 on them. The engine's thread is free to air N the moment that it commits.
If the job has not begun by then, the engine writes N itself.

- **Only committed state airs.** A gate is shut from the write until the outcome. The maker of packets picks no page meanwhile, and reads, scans and the status wait. A checkpoint needs no gate, since it undoes later versions anyway.
- **A failed commit ends the epoch,** as it always did. The job is stopped, its plan is dropped, and the inverse of N is applied as an ordinary version. If N did commit after all, it comes from the log like any other entry.
- **Pages keep their air.** Where commits follow each other at once, the store is free for a millisecond or two at a time. So the channels pick their whole lead in each such moment, and take coded frames without the store.
  A slow link picks only 60 ms ahead, which is one reason why only links of 125 Mbit/s or more overlap. The other is that they fill before the engine does.
- **It overlaps only while behind.** A batch that is planned early waits out two commits. A steady stream waits 1.5 (P + C + A) in turn, and 2.5 C if commits bound the overlap. So it overlaps once planning takes a third of a commit and the two pass the interval, or a batch was left for want of time.
- A change of the schema or the publishers, a split and a refusal each get a version that nothing was planned for. A refusal that begins meanwhile comes one version late.

A quarter of the simulation's seeds overlap every version that has changes. `overlap_test.cpp` cuts off, pauses and kills a broadcaster while its store is ahead, with the entry stored and not.

## What it did not cure: the window of waiting writes

With that alone, five servers of eight cores at three sites took 460,000 updates a second, and 200,000 once a site was lost, with every machine partly idle.
Our first guess was the version's budget, but versions took 72 ms where it allowed 90. The second was the link to the one server that all publishers had chosen, since 480,000 writes are 0.8 Gbit/s of RESP.
That server's sockets were full, however, so it had stopped reading.

A server lets as many writes wait as it answers in 0.5 s. If an answer takes longer than that, the pace shrinks the window and so itself, down to a floor of 40,000 writes for this schema.
An answer takes about six small commits, which were 15 ms and later 53. A write with input behind it also waits 50 ms and ten round trips for [a close that may trail it](closed-connections.md). The span now grows by both.

    kestrel-lab generate market --out W --scale 0.05 --updates-per-second 120000 --seconds 14 --tail-seconds 1 --terminals 1
    kestrel-lab bench W --late-share=0 --sites 1,1,1 --round-trips 140,140,140 --publishers 1

The link was raised to 130 Mbit/s, and the cache to 640 MB. Long round trips stand for the longer versions of a load that three cores cannot carry. Each figure is one run, and the later build also has the smaller changes below.

| Round trips | Build | Taken a second, of 120,000 | Seconds behind | Acknowledgement in ms: median, p99 |
|---|---|---|---|---|
| 70 ms | Before | 117,000 | 0.06 | 294, 544 |
| | After | 118,000 | 0.02 | 290, 480 |
| 140 ms | Before | 75,000 | 5.5 | 3,772, 4,268 |
| | After | 115,000 | 0.3 | 655, 1,426 |

## Batches behind a hole

With that mended and the publishers spread, the five servers took 554,000 a second and refused 6%, in one run in which a standby had half its cores stolen.
A version of about 80,000 updates took 80 to 130 ms to commit, and the engine then waited 60 to 100 ms more for the next plan, while the pool used only one core.

The profile showed the lanes' slow path for a second run. Each refusal dooms the rest of its publisher's pipeline, and each doomed batch ended the group that was planned together.
So a version was planned in many small runs, with few threads and an allocation for each record. Such batches are now passed over. We inferred this from the profile, and **did not measure the gain**.
Doomed batches still count against the version's budget.

## Smaller changes

| Change | Why |
|---|---|
| The budget leaves out two small commits for an entry of several pieces. | Its last piece goes only once the others have committed. |
| Threads share the ledger's check of each write, and the coding of receipts. | They took 25 and 14 ns an update on the one thread that every version waits for, of about 130. |
| A repair sum finds its rows by arithmetic, and long sums are shared among threads from two on. | The search was 21% of the samples of the maker of packets, and is gone from its profile. The sums are 25 to 29%, and stand in front of each report. The sharing was not measured. |

## What stands in the way

- One server's waiting writes also have 64 MiB, which is about 380,000 of these. Publishers must be spread over the servers to pass about 700,000 a second between sites.
- A broadcaster of eight cores had about one idle at that rate, since page coding took 1.8, training 0.8 and a checkpoint 0.9.
- A commit of 1.2 MB crosses each link between sites twice, beside the forwarded batches. At 80 to 130 ms that alone allows under a million updates a second.
- The log's leader does not follow the broadcaster, which made a small commit 22 ms for 15.
- Choosing batches is still serial, at about 40 ns an update, nearly all of it for the notes of recent writes.
- While a TLS connection has a backlog, the search for its close copies all of it for each request. That took 0.2 of a core.

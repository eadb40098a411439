# Ten times the updates, and ten times the records

Unless stated, figures are from the bench with three servers and their etcd on 10 cores of a 32-core AMD EPYC virtual
machine. Other work ran on the other cores and shared their 32 MB of cache, so two runs can differ by a third.

## 200,000 updates a second

### The problem

The feed carried 135,000 a second on a starved machine, and the guess was that a quiet one would do better. On 10 cores of
its own it carried 142,000 (febb4ef). Plan, commit and apply follow one another, so an update may take 5 µs in all.
`perf` gave 4.2 µs to plan and code, and 2.3 µs to apply. The profile was flat, and nearly all cache misses.

### Options

| Design | Verdict |
|---|---|
| Plan the next version while the last commits, against a second copy of the store. This had been the intended next step. | Not built. Planning alone took 0.85 of a core, so it would barely have fitted. It applies every edit twice, and doubles the busy columns. |
| Look keys up as batches arrive | Not built. Lookups were a quarter of the planning, which is too little. |
| Draft without a snapshot of the store, since only empty versions commit meanwhile | Built, and taken out before it ran: placement reads the store's version, so it was a race. |
| Huge pages | Not tried again. They need an allocator's help where the kernel gives them only on request. |
| Share each step among a few threads, by runs of pages | Chosen. Misses on several cores overlap, and a version is still planned against the committed state. |

A batch is atomic, and a rejected one leaves a hole in its sequence, so batches seemed to need planning one at a time. A
single `HSET` is far too little to share. The way out is to guess: a run of batches that only write, and are in turn, is planned as
one. If anything in it is bad, all of it is undone and the run is planned one by one. So a publisher of bad batches costs speed, and
never a result. A version of under 1,500 records stays on one thread, which leaves the usual load as it was.

### What each step gave

The first version (f6526b0) carried all 200,000, and that looked like the end. But `busy_seconds_total` showed the committing
thread 97% busy. A loop that takes larger versions when it is late is always nearly busy, so timers were put round each step.
These are milliseconds in each second, at the end of a 44 s run:

| | Look up and run | Gather edits | Code | Free | etcd | Decode | Store | Cache forecast | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Planning and the store shared (670b3d7) | 120 | 44 | 185 | 69 | 126 | 36 | 98 | 237 | 51 |
| Columns coded on several threads too (cbd4b96) | 125 | 46 | 126 | 27 | 107 | 37 | 100 | 231 | 173 |

Coding had not stood out in the first profile. It became the second longest step once the rest was shared. The fall under
"Free" is probably not its doing: there is less to free when the publisher happens to be connected to the broadcaster itself.

The sender's lock is held for the store and the forecast. Its bucket is 12 ms deep, so a hold of 13 ms in every 40 loses air:
it reached 80 to 88% of the link.

## 20 million records

The old figures (a third refused, 36 s to start, checkpoints of up to 127 s) were the starved machine's. With cores of its own,
nothing was refused, and start-up, memory and checkpoints were in proportion. What was wrong was a takeover every minute.

The takeovers came in the same second as each checkpoint began, so the snapshot was blamed. A timeline of `perf` samples showed
that to be chance. Marks fall on whole minutes and are dropped 80 s later, and that run had started at 20 s past a minute.

| Stall, under the sender's lock or on the committing thread | Cause | Cure |
|---|---|---|
| 0.2 s, and 0.12 s more in the next `malloc` calls | A mark's history was two vectors for each of 125,000 pages | One arena for each mark (182dc82) |
| 0.16 s | Probably the choice of hot records, which looked at 32 million counters twice | A list of the few that changed often (182dc82) |
| 0.23 s, as a checkpoint ended | Probably the freeing of every page copied during its 15 s | Each page is let go as it is written (bdae6f2) |

The last two were put down to their causes by their timing, and went with the cures. A server's peak was 8.8 GB before, and 7.8 to
8.7 GB in three runs after. Work in proportion to the data is harmless only if it is spread out: the takeover timeout does not grow with the market.

**Start-up** took 14 s here, and 29 s on an 8-core machine before any replay. Pages are now expanded and parsed on the same few
threads, which took that machine to 13 s, and 2 million records here from 1.5 s to 0.95 s. Setting `MALLOC_TOP_PAD_` to 64 MB gave 0.2 s more, but it
turns off the allocator's own thresholds, and was left out.

**Prices waited as long as whole records.** The cache holds the keys and 57% of the prices. Those aired every 56 s, and the rest with
the unkept disk, every 180 s. A read waits for its slowest page, so the quick turn bought a warm terminal nothing. All prices now
turn together once the unkept disk takes over 85 s (f1eb25d). They take 65 s, and the cycle went from 180 s announced to 189 s measured.

**Pins cannot finish** where a turn takes longer than a snapshot may live. Records take about 24 bytes each and the disks have about
3.3 MB a second, so even one flat disk would take nearly 160 s. Declared reads are not affected, since they roll forward.

## Checkpoints on `hostile`

A checkpoint was due after 48 MiB of log, whatever its own size. On `hostile` all three servers wrote 440 MB to the log's disk every
12 s, and the disk's work grew as size times rate. The threshold is now half the last checkpoint, if that is more (3ffc679). The price is a longer
replay, still within one `checkpoint_interval_s`.

The arena for marks had a cost there too: a mark holds hundreds of megabytes, and a version stalled for 0.18 s as one was given back.
That now happens on another thread (670b3d7).

That ended the refusals, but not the late answers. Two runs of 530 and 318 s at 7a4b3d1, on an 8-core machine with 12 terminals, refused
nothing. Their answers were 1.0 and 1.7 s old at p99, and they had two takeovers and one. The second run's logs show two stalls that remain:

| Stall | When | Likely cause |
|---|---|---|
| 0.26 to 0.42 s to commit, and the takeover | Once a minute, in the second in which the log is trimmed | etcd deletes 240 MB in one request |
| 0.2 to 0.4 s to apply, for four versions | Just after each of the first two snapshots | An update copies its 32 KB column, into memory that was never touched |

With reports at nine tenths of the link, each such stall leaves a backlog ten times as long.

Trimming in up to 40 steps over 7 s was tried for the first, and left out. In one run of 310 s on the 32-core machine there was no takeover,
but commits still took up to 0.31 s at the first trim, and 0.49 s during a checkpoint. So the size of the request may not be the cause.

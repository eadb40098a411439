# The flat path: rows, one index, and cells

A broadcaster must sustain three million updates a second. In 0.6.0, planning, coding and reading back an update took about 2,400 ns, and storing it 380.
The profile was flat. An edit was a variant of 48 bytes that was copied five times, a value lay five dependent misses from its key, and every piece of a report searched afresh for its codes.
This supersedes the columns of numbers in [store-speed](store-speed.md).

**No real feed was run at three million a second.** The figures are from three cores of a busy machine, and 6 million records.

## What was built

| Part | Design |
|---|---|
| Cells | An edit and the value that it replaces take 24 bytes in a flat array, with texts in a side array. Lanes, the coder, the decoder, the store and the broadcaster's accounts all use them. |
| Lanes | One scratch record takes the commands of each id in turn, and appends what they wrote to one array. To undo a run is to clear that. Every command takes this path. |
| Rows | A record's key and numbers lie together. A number that is blank or alike throughout a page stays in a shared column until it is written. So the data decides what ticks, and no name does. |
| The index | Each store has 64 shards of 32-bit tags and ids, in the order of the tags. They take about 11 bytes a record, and copies of a store share them. A lone candidate is compared only in the lane, which needs its row anyway. |
| Lessons | A lane's coder remembers each column's reference and where its bins lay. It counts the new numbers between those cuts, and makes a code of exactly their bounds and counts. So no escape is needed, and the format is untouched. |

Planning still writes nothing, and every server applies what was decoded from the report.

## The figures

    kestrel-lab generate consolidated --out W --scale 0.3 --updates-per-second 3000000 --seconds 2 --tail-seconds 0 --terminals 1 --updates-file
    kestrel-lab stages W --seconds 2 --helpers 2

Each version has 75,000 updates. `GLIBC_TUNABLES` gave huge pages and a server's settings for `malloc`. These are nanoseconds of processor time for an update, and each figure is one run.
The first and last rows were taken alternately.

| | Planning, coding and reading back | Storing | A standby's decoding | Bytes on air |
|---|---|---|---|---|
| 0.6.0 | 2,487, 2,260, 2,664 | 393, 357, 414 | 298, 275, 310 | 10.31 |
| Cells in the coder and decoder alone | 2,301 | 366 | 283 | 10.31 |
| Everything but lessons | 1,512 | 181 | 159 | 10.31 |
| Everything | 1,185, 1,100, 1,319 | 195, 179, 214 | 170, 159, 183 | 10.56 |

Rows, the index and flat lanes came as one change, so only the profile parts them. Finding a key and its lane fell from about 350 ns to 160, and a lane's own work from 400 to 280.
The heap at the end of the run was 1,950 MB, and is 1,810. With a quarter of the records and versions of 200 updates, planning fell by 27% on `market`, 28% on `memo` and 13% on `registry`. Their bytes and heaps were the same.

| A version, ms: median, slowest | 0.6.0 | Now | With a core for every task: 0.6.0 | Now |
|---|---|---|---|---|
| Proposing | 62 to 73, 150 | 31 to 37, 116 | 14.9, 86 | 6.5, 55 |
| Its entry | 1.4, 22 | 1.4, 20 | 1.4, 18 | 1.2, 15 |
| Storing | 16 to 18, 36 | 7 to 9, 28 | 11.5, 33 | 4.2, 18 |

So the work of 25 ms of the burst needs about 100 ms of processor time, and cannot take under 12 ms before its commit is counted. It needed 210 ms and 28 ms.
All of this is computing: the measurement has no disk or network. The slowest versions are probably the first few, which note each streamed key in a map until 131,072 are known.

## The limit, and what stands in the way

An update meets about five lines of memory, which take 60 ns when their misses overlap. Each of its 6.6 numbers takes some 30 cycles to decode, since a length depends on the code before it. That is 70 ns more.
With 100 ns each for parsing and coding, we estimate the limit at 350 ns. We are at three times that. The study's prototype took 550 to 780, without texts, listings, receipts or exact codes.

| Where the 1,150 ns go | ns |
|---|---|
| Routing, the index and sorting into lanes | 160 |
| Lanes: waiting for rows, running commands, making cells | 280 |
| Coding: cutting sections, forms, columns, bins, ids | 290 |
| Reading back, and merging the two sections | 130 |
| The first versions, receipts, the ledger, allocation and copying | The rest |

No function takes over a tenth. What is left is the count of passes over the cells, about twelve. Decoding two chunks side by side, and BMI2, were not tried.

## What a real feed showed

`stages` hid the largest serial cost. While a publisher is behind, each of its batches is checked for rival writes, and that walked a chain for every key through its own connection's writes.
It took 355 ns an update on the engine's thread, just when the feed was overloaded. Now batches that cannot be rivals are passed over, and the chains are followed side by side. It takes 64 ns, by `perf` in one run of each, at 150,000 updates a second.
Noting a write fell from 37 ns to 6 in `stages`, by fetching its bucket ahead.

`stages` also had a cost that no server pays. It never applied what a version learns of streamed keys, so it noted every key for ever, at about 1,000 ns an update. The figures for 0.6.0 above are with that mended.

## How it was checked

One program drove the old planner, coder and store and the new ones through 1,500 random versions, with 5 to 130 fields, texts, following timestamps, listings and removals. In 170 runs a batch failed, and 433 versions moved pages' bounds.
Every result, error, report, replaced value, record and stamp was equal, without lessons. The old code is gone, and `wide_model_test.cpp` keeps such a test against a map of rows.

## Options that lost, and what this costs

| Option | Why not |
|---|---|
| Reuse whole codes, with an escape bin | The study measured 4 to 6% more bytes, and the format would have had to allow bins that overlap. Lessons cost 2.4%, and only in versions of 8,192 commands or more. |
| Every number in the rows | A sparse schema of 200 numbers would take 1,600 bytes a record. |
| Move a number into the rows at its first write, whatever that costs | One version could then copy the whole store. Each run of cells now pays for 16 words a cell, and other pages wait. |
| An index that is only a hint, on the broadcaster | A successor would start cold, in the middle of a burst. |
| Fetch a row once for each record in place of each cell, and fill cells through a small block | These stayed, but their gain was within the noise. |

A page's rows all have room for its longest key, so a feed with a few very long keys among short ones takes more memory than before.
Readers of pages gather columns. That was 8% of the samples of a checkpoint's thread, and 5% of the page coders'.
Keys that are made to collide are left out of the index after 2,048 in a run. Their shard's keys are then found by searching their pages.

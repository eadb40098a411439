# A terminal's processor time beyond the cache

A terminal on `memo` took 2.7 to 5% of a core. The target was 2%, and [the limit](where-the-time-goes.md) is 0.74%. **The two changes here gain only 3% of that time.** This page says where the rest goes, and what failed to win it.

## The method

The air of full-size `memo` was recorded once, on crowded cores. It has about 3,100 packets a second, where a sound run has 3,400, so every share below is about a tenth too low. It was played in two ways, by scratch programs that are not kept.

- **Real terminals.** Thirty `kestrel-lab-desk` processes shared one core, with the bench's plans and weather, and heard the recording by multicast. Ten of each build ran side by side. Their answers were not checked.
- **The core alone.** Eight cores took turns in one process, in simulated time, with the same losses and reads in each build. The builds ran at once on one processor. Two copies of one build differed by 0.4%.

The machine was a virtual AMD EPYC that other work kept busy. **One program on one input took from 1.19% to 1.79% of a core,** as that work came and went. So only builds that ran side by side can be compared.

## Where the time goes

This is one profile of 30 real terminals at b80857d8, which took 2.3% of a core. They woke late, and so left bursts unmended. The allocator has about a tenth, which is spread over the rows.

| Work | Share | Of a core |
|---|---|---|
| Storing rows, cutting them into frames, and storing and evicting pages | 14% | 0.33% |
| The kernel: 3 for copying packets, 3 for the rest of receiving, and then switches and saving the floor | 14% | 0.31% |
| SHA-256 | 12% | 0.27% |
| Reads, and decoding the pages that they lack | 11% | 0.24% |
| Mending | 9% | 0.20% |
| Taking and applying reports | 7% | 0.15% |
| Ed25519 | 6% | 0.13% |
| Running sums | 6% | 0.13% |
| Cutting old reports | 5% | 0.12% |
| Bringing copies forward through the reports | 5% | 0.12% |
| The bench's weather | 3% | 0.07% |
| Manifests | 3% | 0.07% |
| The rest | 5% | 0.12% |

Mending the bursts too added a quarter in one run on a busy machine, and next to nothing in calmer ones, in which terminals seldom woke late. None of it is wasted: each mended row took one sum, of about 230 cold rows.

## What was kept

| Change | The core alone, three runs |
|---|---|
| Up to 42 rows wait, and are added to each running sum together. Only the hot stream usually has such sums. It has 4% of the air, but each of its rows is in about forty. | 2.2, 2.7 and 1.6% less |
| Mending fetches its bookkeeping, its rows and its equations side by side. | A further 2.7, 2.8 and 2.5% less |

The waiting rows take up to a thousandth of the cache for each stream, and are counted. At first only the number of sums bounded them, and a test in a cache of 2 MB then missed records that it should have kept.

| Real terminals, for 100 s from power-on | Percent of a core |
|---|---|
| 0.7.0 | 2.14, 2.21, 2.16 |
| 88ebd0b3, which mends when it wakes late | 2.14, 2.23, 2.24 |
| With both changes | 2.07, 2.16, 2.17 |

## What failed

| Idea | Outcome |
|---|---|
| Two digests at once with the processor's SHA instructions, in the commit "Hash two packets at once" | A packet took 500 ns in place of 860 while the machine was calm, and 640 to 780 in place of 1,060 while it was busy. In real terminals hashing fell from 12.3% to 10.3%, copies rose by 1.1%, and the total did not fall. We suppose that a core's other thread already fills the idle slots. |
| Huge pages for the heap, by collapsing it every 7 s | The program took about 6% less, and the kernel 13% more. A heap that had them from the start saved 5%, but peaked at 115 MB under jemalloc. |
| Another allocator | jemalloc saved 2%. A list of spare chunks, no fast bins and a larger thread cache saved nothing. We suppose that the allocator's tenth is the first touch of cold memory, which only moves. |
| Fetching the next pages' entries ahead, and fewer searches for what reads lack | 0.2%, which is within the noise |
| No cuts of reports beyond the cache | 6% less time, but a tenth fewer pages in the cache, which lengthens every read |
| No cuts of the first section's reports | 1% on `memo`. We did not try a market with more changes of prices. |

## What stands in the way

No function but hashing and the sums has much more than a twentieth of the time, and where we looked closely the time was a wait for memory. Between two drains the other terminals push all of one's data out of the processor's caches.
Adding a cold row took 210 to 330 ns in a small benchmark, when eight were read side by side. The limit of 0.74% leaves out reads, cuts and waking.
What is left needs other air, or memory that reads would pay for:

- A hot stream whose window fits the 500 kB that a terminal pins would need no running sums. Its window is 1.2 MB.
- About half of the time for signatures is the manifests', which longer chains would cut.
- Sums with fewer rows would make mending cheaper in proportion.

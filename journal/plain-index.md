# A plain index of keys and prices, and where resident memory goes

This supersedes the plain index under "Not built" in [terminal-costs.md](terminal-costs.md). The figures are one thread's processor time in the core alone, which played recorded air of full size
at 1% loss, with cold processor caches. The machine had three times as many busy threads as cores. Nothing here was timed on real processes.

## The problem

Of 3.3 ms for 500 new prices of `wide`, the pages' decoder took 1.5 and the search of the ring 0.8. The decoder waits on chains of five dependent loads, so we looked for a way around it.

## The design

Memory that the whole market leaves free holds each page's keys and first group plainly, at the ring's head. It takes every report as the ring does.

| Choice | Why |
|---|---|
| Keys are front-coded in blocks of 16, with the blocks' heads together. | It is exact, where a fingerprint could call an absent key present. |
| Numbers have fixed widths, as steps above a base or above the number before them. Texts are places in a short list. | An edit is made in place. A row that does not fit packs its page afresh, and a page that keeps needing that has only its keys indexed. |
| A skip empties it, and it serves no version but the head. | So a gap or a snapshot cannot read it wrongly. A schema change leaves the first group as it is. |
| It is the first saving, and cuts and recoding do not see it. | It never costs a page, or the chance to pin an earlier time. |
| It empties after ten minutes with no read. | Following the reports takes 0.3% of a core. |

Three runs each, with the three programs side by side on one core. The ranges are of the runs' medians and p99s, in ms, over 181 reads of prices and 91 of whole records.

| | Before, 64 MB | With the index, 96 MB |
|---|---|---|
| `market`: prices by name | 2.5-3.0; 3.6-3.9 | **0.48-0.53**; 0.8-1.0 |
| By handle | 1.2-1.3; 1.7-1.9 | 0.29-0.33; 0.6-0.7 |
| Whole records | 10.6-12.9; 14-15 | 8.7-9.5; 12-13 |
| `wide`: prices by name | 2.6-2.9; 3.9-4.3 | **0.89-1.06**; 1.6-1.8 |
| By handle | 1.6; 2.2-2.4 | 0.61-0.68; 1.2-1.4 |
| Whole records | 9.6-10.7; 14-16 | 7.9-8.3; 11-14 |

The target of 0.3 ms by name is missed. On `market` a third of the time is the search among the keys, and most of the rest is cache misses. We did not find out why `wide` is slower.
Some of its pages may have their keys indexed alone, and one such page costs a read a search of the ring. The index took 31 to 33 MB before its keys were shortened by two bytes each.

## What failed

| Idea | Outcome |
|---|---|
| Reading a report's ids sixteen at a time with AVX-512 (the commit "Read a report's ids sixteen at a time") | Reads of `wide` took 0 to 5% less. It was removed. |
| Keeping whatever part of the index had once fitted | `market` in 64 MB read prices by name 7 to 10% slower. An index of under half of the pages now goes when its room does. |

## Resident memory

Two real terminals on `wide` had 77 and 79 MB after a minute, of which 8.3 were code. The rest is the heap. In the replay, what was in use peaked at 66 MB, and holes added 4 to 7.
They lie between chunks of three sizes, for pages, reports and symbols, and arise where a large passing block is alive while chunks are made.

| Peak heap in MB, one run each | `wide` | `registry` | `brief` |
|---|---|---|---|
| Before | 66.9 | 70.5 | 73.1 |
| **Each waiting packet in a block of its own, which was kept** | 65.6 | 68.7 | 72.5 |
| Spare lists for the three sizes, in a preloaded `malloc` | 65.3 | 69.4 | 70.8 |
| The same, with every block of 20 KB or more mapped by itself | 64.8 | 67.6 | 69.8 |
| jemalloc, as it comes | 82.4 | 87.2 | 85.8 |

That does not explain the 88 to 99 MB of the bench's terminals. Their threads' second heap and their reads in progress are the next places to look.
A least cache, and reads that reserve their memory, are still not built.

## An independent try

A model tester held 7,104 answers of real terminals, with 2.9 million rows, against a model made from the publisher's receipts. None was wrong or went backwards. The four runs had 20,000 records,
caches of 1.5 to 64 MB, extreme values, listings and removals by the hundred, snapshots, pauses of up to 35 s, restarts, changes of valuation rules and a restore. Two had channels, and a profile of one showed the index at work.

Seven small benches with faults checked 414 more answers, and found none wrong. One of them broke P6, on overloaded cores: `hostile` at `--scale 0.02 --cache-mb 32` with seed 74 and `--faults 74`.
The feed began a new lineage after one disk was rolled back while both other servers were paused. The bench found no update lost. Its logs were not kept, and the cause is not known.

# Deleting the live code

This supersedes [the live code](live-code.md) and [the live code by default](live-code-by-default.md). Its last commit is 30f9d16f, and
release 0.6.0 (bfdabda4) has it with a page on its format.

## The problem

The live code took 2,600 lines, four kinds of `Saving`, and a branch in every plan of the air. It caused
[our worst wrong answer](bugs/solved-page-of-a-later-version.md). It engaged only on records of fixed width whose letters are equally likely, as `brief`'s are,
and on none of four independent workloads. One time stamp outside the first group, or one alphabet with uneven odds, was enough to leave a market in pages.

## The options

These are seconds for 500 new whole records, as the median and the worst of about ten reads. Each is one run of the grid at a quarter of the size, on 0.6.0.
`memo` is `brief` with both of those changes.

| Option | Figures | Verdict |
|---|---|---|
| Keep it | `brief` waits 43, 44. `memo` gets pages, and waits 54, 55. | It serves only data that we wrote. |
| Force it on other data | `memo` waits 70, 74. | It is worse than pages. |
| Pack coded texts in fixed cells | By a model, 61 s, or 52 s with cells that overlap | It gains little, and needs a new format. |
| **Delete it, and size the pages' sums for the declared link** | `brief` waits 45.4 at the median, and `memo` 46.4. | Chosen |

With the link declared, `brief` in pages then waited 43.7 s at the median and 46.4 s at worst, over 48 reads. That is within 2% of the live code at the median, and 5.5% at worst.
The worst read was beside a snapshot, before [their reports were capped](waiting-snapshots.md).

## What is lost

On records of fixed width, it needed no declaration of the link, and it was much better in fades.

| `brief` in the live code, and `memo` in pages | Live code | Pages, with sums for that weather |
|---|---|---|
| 1% loss | 43, 44 | 46, 48 |
| 10% loss | 52, 55 | 51, 52 |
| 20% loss | 62, 87 | 65, 82 |
| Bursts of 200 ms | 45, 46 | 54, 61 |
| **A fade of 3 to 5 s** | **47 to 49** | **77 to 98** |

A page that a fade takes comes a turn later, whereas any symbol replaces any other. A scan also read ahead in the live code, and could be as large as the cache.
If a user has such data and such weather, bring the code back from that commit.

## What stays

- Frames 10 and 11, stream 5 and the disk of kind 3 keep their numbers. `kestrel inspect` names them, and the bench still times them, since it judges 0.6.0 too.
- A terminal that hears such a disk in the beacon tells each waiting read of its fields to upgrade the servers. Prices and the other groups are answered as usual.
- A bookmark of 0.6.0 opens, and the place of the live code at its end is skipped. No settings file could name the live code.
- `keep`, and the favour for ranges that a desk reads again, serve pages. Only their solving went.

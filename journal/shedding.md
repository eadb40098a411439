# When a terminal sheds work

## The problem

Beyond the cache, one page that stays lost costs a read a whole turn. A terminal of 0.7.0 [threw pages away when it was merely late](bugs/late-terminal-sheds-pages.md), so stalls that left it nine tenths of a core to spare doubled its waits.
When it really was overloaded, it had nothing between doing everything and dropping everything. The repair of reports also shares a socket with the pages, so it waited behind them or overflowed with them.

## The options

| Option | Verdict |
|---|---|
| Shed only for 5 s after losing packets, and never drop where reports have their own port | A study's trial. It cured the stalls, but in overload new prices went from 0.85 s to 2.4 s at the median, and from 5.7 s to 22 s at worst. |
| The same, and drop the backlog once the kernel has dropped packets | Not built. The kernel drops repair along with pages, so the sign comes after the harm. An overflow also follows any long pause of an idle machine. |
| Have the source say whether reports share a buffer | Not needed. The answer no longer changes anything, so the guess is deleted and the public interface stays. |
| **Always empty the source, let pages wait, and judge by whether that backlog grows** | Chosen |

## The rule

`PageBacklog` owns no clock, and a seeded test drives it with stalls, a slow processor and callers who never rest.

- Reports and repair go to the core at once. So do pages, until a caller wants the core or the reports have been left for their longest pause. Only then are pages copied.
- Pages that were left have the core for as long again, up to 250 ms. Otherwise callers in a loop could put a terminal behind.
- The backlog's clock counts at most 250 ms of any absence, so a stall is not work.
- A terminal is behind if a second of that clock has taken in less than a second of air. It then stops recoding, and skips long sums unless a read is waiting.
- At three quarters of the backlog's room or time, it **skims**. It reads the headings in each row of the flat stream, and checks and stores only the rows with a page that an open read lacks.
- Only if half a second of that leaves the backlog at its limit does it drop the pages that wait.

The backlog shares 9.5 MB with the queue of packets that wait for the core, which is what 0.7.0's two queues could take. Counting it against the cache was not built: a market that just fits would then evict pages at every stall.

## What it gained

One recording of full-size `memo` was played on multicast to the bench's own terminals, with their usual weather. Its servers had been short of time, so a read that loses no turn takes 55 to 61 s.
Each row is one run of 135 s on one core, with both builds side by side on the same reads. "Open" means unanswered after at least 70 s. The host withheld the share of time in the second column.

| Case | Withheld | Build | Whole records: ended, median, longest | New prices: ended, median, 90% |
|---|---|---|---|---|
| Stalls of 20 to 300 ms, a quarter of the time | 27% | 0.7.0 | 0 of 13 | All, 0.04, 0.20 s |
| | | Now | **13 of 13, 59, 61 s** | All, 0.04, 0.21 s |
| Stalls of up to 1.5 s, a quarter of the time | 0% | 0.7.0 | 3 of 24 | All, 0.03, 0.55 s |
| | | Now | **24 of 24, 58, 70 s** | All, 0.03, 0.55 s |
| Stalls of up to 2.5 s, 15% of the time | 0% | Now | 26 of 38, 61 s, open | All, 0.01, 0.54 s |
| 36 terminals, with the core 78% busy | 0% | Now | **58 of 58, 59, 61 s** | All, 0.04, 0.10 s |
| 26 terminals, 96% busy | 27% | Now | 37 of 38, 64 s, open | All, 0.11, 0.67 s |
| 36 terminals, 91% busy, and overloaded at times | 8% | Now | 12 of 49 | All, 0.30, 1.4 s |
| 36 terminals, always busy | 13% | 0.7.0 | 0 of 29 | 37 of 39, 32, 87 s |
| | | Now | 1 of 29 | **All, 1.8, 20 s** |
| The same, with ten busy loops | 13% | 0.7.0 | 0 of 29 | 7 of 39 |
| | | Now | 0 of 29 | **26 of 39, 9.1 s, open** |

In all these runs the backlog had 8 MB of its own, but for half of the 36 terminals at 78%, which had 16 MB. The first case and the last two also had the first guess below.
The recording is too short to show a second turn. Mending the pages that 0.7.0 gave up costs processor time: in the first case a terminal took 4.8 s against 4.4.
Forced on in eight terminals, skimming by itself took them from about 3.4% of a core to 2.3%.

These are single runs of the whole bench, with 16 terminals and stalls of 20 to 300 ms for a quarter of the time, on three busy cores. None broke a promise or had a takeover.

| Market | Stalled | Whole records: median, longest | The study's figures for 0.7.0 |
|---|---|---|---|
| `memo` at scale 0.25 | Terminals | 48.7, 49.2 s | 84 to 100 s, and 114 s or open |
| The same, with the other changes of this release so far | Terminals, servers and link | 75, 82 s | Most were open. |
| `wide` at full size, half of the terminals | Terminals | 0.05, 0.32 s | The other half were 0.7.0's, and took 0.06, 0.47 s. |
| `wide` at scale 0.25 | Terminals | 0.67, 1.9 s | |

With everything stalled no read lost a turn: all took 73 to 82 s, which is the air that stalled servers lose. The small `wide` probably does not quite fit its cache, but we ran it neither without stalls nor on 0.7.0.

## Wrong guesses

- We first called a terminal behind once its backlog had stood for a second. The seeded test showed that a slow processor which is catching up after a long pause meets that. It must also fail to gain.
- We expected skimming to halve the work. It saves a third: reports, keys, prices, signatures and the reads themselves are the rest.
- We tried a backlog of 16 MB and 3.5 s beside the present one. The core had time to spare in that run, so both ended every read. It was left, since it takes more memory than 0.7.0 did.

## What stands in the way

- **The kernel's buffer.** With `net.core.rmem_max` at 4 MB it held about 1.5 s of this air, of which an idle terminal's pause takes up to 0.55 s, and the sums mend about 0.55 s more. So stalls of 1.5 s cost no turn, and those of 2.5 s do.
  Taking pages at every wake-up would gain only 0.15 s on average. A terminal asks for no more than 4 MB on that port, and a larger buffer was not tried.
- **Any skimming costs open reads a second turn,** since nothing is mended meanwhile and the long sums are spoilt for a window afterwards. A crowd whose core is full for several seconds therefore loses turns together. The cure is a cheaper terminal.
- **Below about two thirds of the time that it wants,** a terminal drops pages of keys and prices too. One that has yet to load those may then never finish.

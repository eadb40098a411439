# Repairing a gap

**The problem.** In 0.1.0 a report had one second chance. A gap of over 1.1 s threw away every ticking page, so a fade of 3 s cost
17 s for prices and 43 s for whole records. In `storm` a watch was live for about 40% of the time, with a signal for over 90%.
A gap should cost a fraction of its own length, for about a tenth of the air.

All runs are at full size on a shared 32-core AMD EPYC virtual machine. "Simulated" means the shipped broadcaster and terminal cores in
simulated time under the bench's weather, through a throwaway driver, so that the machine's load plays no part.

## Two designs

**An erasure code.** Each section's reports form a stream of bytes, cut into rows of one packet. A repair packet is a random sum of rows
from the last 17 s. Any n such packets rebuild about n missing rows, wherever they lie, so one packet serves every terminal's own gap. The rows
fall into up to 128 classes that are solved apart, which keeps the work near linear. A signed frame gives each packet's digest, so a
forged one costs a hash and nothing else.

**Looping disks of recent reports** (e98e058, with `AirSettings::repair`; removed in ecb3215). The same air carries plain copies, on three
disks for prices (2, 6 and 17 s) and two for the rest (2 and 17 s). A terminal solves nothing, and need not hold the window. We ran two forms.
*Free* disks turn as fast as their air allows. *Paced* disks air each report once, as it leaves the disk. Neither merges changes to one
record: that would save a quarter of the bytes at 16 s and less below, which is not one more disk.

| `storm`, 20 terminals | Code | Paced disks | Free disks |
|---|---|---|---|
| Air for reports and repair, with their parity (simulated) | 19.0% | 20.3% | 20.4% |
| A watch is live (simulated) | 89% | 55% | 28% |
| New whole records, p99 (simulated) | 66 s | 119 s | Over a tenth never ended |
| A watch is live (bench) | 83% | 54% | |
| Gaps that were given up (bench) | 6 of 1,555 | 72 of 967 | |
| Prices after a burst of under 0.2 s, median (bench) | 0.08 s | 1.49 s | |

| Worst recovery on the bench, in seconds, after a gap of | 0.5 s | 1 s | 3 s | 5 s | 10 s | 15 s |
|---|---|---|---|---|---|---|
| `wide`, prices: code | 0.32 | 0.33 | 1.1 | 1.6 | 3.4 | 4.6 |
| `wide`, prices: paced disks | 1.5 | 1.6 | 3.9 | 3.9 | 21 | 22 |
| `market`, whole records: code | 0.34 | 0.69 | 1.8 | 3.0 | 5.8 | 8.8 |
| `market`, whole records: paced disks | 18 | 1.6 | 15 | 15 | 15 | 15 |
| `market`, whole records: free disks | 16 | 13 | 16 | 16 | 36 | 29 |

The `storm` and `wide` benches ran side by side, at a load average near 100, and both senders reached only about four fifths of the rate. The
`market` rows did not: the load was 10 to 57 for the code and 76 to 143 for the disks. Each cell has 2 to 6 samples. No run broke a promise.

**The code wins.** A disk must carry a whole copy of the reports to be of any use, so the air buys only two lengths of gap, and each gap
waits for the next length up. A copy that is lost in turn costs the whole of the next disk, and in a storm that is common. We expected the free
disks to beat the paced ones, since they use spare air. They are far worse: a disk that turns little faster than it slides lets reports
leave before they have come round again.

The code's price is memory. A terminal must hold the whole window to take the known rows out of each sum: about 4 MB, which also serves
as [the pages' log](report-ring.md). On `market`, the longest step while a gap of 15 s was solved and applied took 29 ms.

## What bad weather then showed

| Fault | Cause | Cure |
|---|---|---|
| On `sealed`, at 3% loss or in bursts of 8 packets, every gap was given up: 73 of 73 in 140 s. | Repair gave way to first reads, down to 0.02 of the reports' rate over 0.6 s. That mends less than one report. The guess was backwards: the longer reads wait, the more a gap costs. | A least speed, and the whole window. At 0.05 the bursts still cost 3 gaps in 120 s. At 0.1 they cost none, but the announced cycle went from 207 to 231 s. It is 0.08, at which they cost 1 gap of 248 in 390 s. |
| In `storm`, once `wide` just fitted the cache, a watch was live for 77% of the time. | A terminal that was short of memory let half of the window go. Each gap then had to solve for that half too, which took 4 s and the same memory. | It does so only after a minute without a gap: 85% on the same ten terminals. The first gap after such a calm is still slow. |
| Solving a gap evicted pages. | The first class to be solved made the buffer take memory for the whole gap, while the others still held their equations. | Solved rows are held singly until their neighbours come. |
| On `wide`, one gap of 15 s in four was past repair. | We blamed the gusts: memory was shared out by the recent rates, so each could cut the other window's oldest seconds. Mending that changed nothing. [The schedule](periods.md) shortened the window to between 13 and 15 s, to make `wide` fit. | The schedule now fits `wide` with the whole 17 s. Simulated again, three gaps of 15 s in three were repaired, within 9.0 s, and gaps of 1 s within 0.6 s. |
| With reports in three quarters of a 4 Mbit/s link, bursts of 30 ms cost 6 gaps of 16. The test was moved to 8 Mbit/s, which hid it. | The least speed was sized to mend three reports, but two shared each block, and a burst can spoil two blocks. That is 92 rows, and 24 packets a second bring about 63 before they leave a window of 2.8 s. | It mends three blocks, and for that may take half of what the reports leave: 48 packets a second, and none of 16 was lost. Pages fall from 58 packets a second to 34, in clear sky too. |
| On `sealed` at 7% loss with 80 open reads, one step of the core took 1.7 s. | While one hole waited, later ones left the window. All were then given up in turn, each with a pass over every tracked record. | They go in one skip. The longest step is 46 ms, and the core's share of a processor fell from 9.6% to 3.5%. |

## What is left

- **New whole records in `storm` wait 43 to 56 s at p99.** Repair does not decide this. A fade that outlasts the window costs its own length
  and then two or three turns, because each turn loses pages to the next bursts. A terminal that has just been switched on is in the same state.
  Pages that miss an airing also need their edits for another turn, and `wide` leaves no room for those, so pages are evicted.
- **A longer window** would help only fades of 17 to 30 s, and takes 0.25 MB a second from a cache that is full. A second window of 34 s, for
  terminals that have lost the first, would take another 5% of the air. Neither was built.
- **A lost report block is lost whole**, though most of its packets came. With large reports, a burst of 8 packets costs 40 rows.
  [Salvage](bulk-blocks.md) would cut that to about 11, but its manifest costs as much air as a speed of 0.07, so it gains less than twofold.
- **`sealed` cannot be kept through real fades.** Its reports take two fifths of the air, the window is 2.6 s, and 0.2 s can be mended.
  Sending just the ids of what changed would not help: each fade of 1 s spoils about 1% of a read's records, and they take 200 s to come again.
- **Steps of 60 to 130 ms on `wide`**, on one thread, come every 200 ms for a few seconds after a gap of 3 s or more. They recode pages that
  missed an airing, and about two fifths of that is the pass over the ring, which a smaller batch would only repeat. Spreading one batch over several
  steps was not built. Giving up a long gap takes one step of about 200 ms.

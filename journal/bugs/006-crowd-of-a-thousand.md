# A thousand terminals overload one machine

**Open.** It comes from the project's own runs, in [listening](../listening.md) and [page logs](../page-logs.md).

**How it shows.** On 32 cores at acdf9b4, 1,000 terminals left no idle time, the kernel dropped 5.4 million packets, and most
first reads never ended. With 650, some whole records had not come 50 s after a pause of 12 s. A model tester's one run of
0.3.0, with 1,000 terminals on `market` for 120 s, gave 22,783 right answers through a killed broadcaster. It had 328,000
kernel drops, and whole records took 10.5 s at p99. No run gave a wrong answer.

**What is known.** A terminal that gets too little of a core drops packets, gives up the gap and decodes its open reads again,
which takes more of the core. Rationing that decoding saved nothing. No fix was tried for 0.4.0, since what is missing is processor time.

**Measured for 0.4.0.** Release 0.3.0 and b658a80b ran alternately on an otherwise idle machine of 32 cores, with 1,000 terminals on `market` for 100 s and a tail of 30 s.
The broadcaster was killed at 40 s, and all terminals were paused for 12 s at 60 s. No run broke a promise, and each left some reads unanswered.

| In the order of the runs | 0.3.0 | b658a80b |
|---|---|---|
| Kernel drops, millions, with those of the pause | 5.2, 3.1, 3.2 | 2.9, 2.7, 2.9 |
| Gaps given up | 197, 91, 76 | 26, 44, 34 |
| Prices after a long gap, p99, s | 27.5, 21.2, 19.6 | 8.9, 5.9, 10.3 |
| Whole records from power-on, median, s | 105, 49, 48 | 62, never, 66 |
| Acknowledgement, p99, ms | 245, 95, 74 | 151, 546, 149 |

The second run of b658a80b waited 339 s in all for the host's processors, and the others 13 to 73 s.

With `--scale 0.1`, one run at 0a625e1d answered every read rightly through both faults, although other work filled the machine. The kernel dropped 8,794 packets, no gap was given up, and a terminal took 1.7% of a core.

**No expected failure.** The fault is a sum of processor time, so it shows only with a whole machine for minutes, and
depends on that machine. Simulated time charges nothing for it. `lab/measure/scripts/crowd.py wide --terminals 1000` measures it.

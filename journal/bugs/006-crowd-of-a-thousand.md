# A thousand terminals overload one machine

**Open.** It comes from the project's own runs, in [listening](../listening.md) and [page logs](../page-logs.md).

**How it shows.** On 32 cores at acdf9b4, 1,000 terminals left no idle time, the kernel dropped 5.4 million packets, and most
first reads never ended. With 650, some whole records had not come 50 s after a pause of 12 s. A model tester's one run of
0.3.0, with 1,000 terminals on `market` for 120 s, gave 22,783 right answers through a killed broadcaster. It had 328,000
kernel drops, and whole records took 10.5 s at p99. No run gave a wrong answer.

**What is known.** A terminal that gets too little of a core drops packets, gives up the gap and decodes its open reads again,
which takes more of the core. Rationing that decoding saved nothing. Nothing was tried for 0.4.0.

**No expected failure.** The fault is a sum of processor time, so it shows only with a whole machine for minutes, and
depends on that machine. Simulated time charges nothing for it. `lab/measure/scripts/crowd.py wide --terminals 1000` measures it.

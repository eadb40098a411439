# A late link, or a fast clock?

## The problem

A terminal sees one number: its clock less the stamp on the air. That is the link's delay plus the clock's error, and
nothing on a one-way link can split the two. 0.1.0 took the quickest stamp for the truth, let that estimate relax by 300 ppm
of elapsed time, and saved it as the clock's correction. With every clock exact, that failed three ways:

| Case | True age | Claimed |
|---|---|---|
| Eight restarts, each with 1.5 s more delay | 12 s | 0.03 s |
| 14 hours of sleep, then a line that lags | 14 s | 0.1 s |
| A bound of 30 s | 25 s | 0.1 s |

The air can only prove that feed time is *at least* a stamp. An upper limit has to come from the terminal's own clock.

## Options

These were compared by arithmetic. Only the last was built.

| Option | Fault |
|---|---|
| Believe the wall clock, always | At 20 ppm fast, a terminal on a 5 s cycle is stale for good after five days. |
| Keep a strict interval, widened by 300 ppm of every silence | A weekend makes it 69 s wide. No small feed would answer on Monday. |
| Forgive all lateness at 300 ppm while listening | A line that is 14 s late is served after 5.6 hours. |
| Learn the clock's rate, and predict the silence | A machine that is off or asleep keeps time on another crystal. |
| **Count lateness as age, and forgive only what drift can explain** | Chosen. |

## How it works

The estimate is the later of the corrected wall clock and the quickest stamp. An *allowance* says how much of the present
lateness may be drift. Silence and time switched off add 300 ppm to it. While listening, the quickest stamp of each minute is
compared with the last minute's, and at most 18 ms of the change is added. The allowance never exceeds the lateness that is
seen, so it cannot be saved up, and it is spent at 300 ppm of listening. It is saved with the floor, or else a restart
would either renew it or strand a weekend's drift.

A line too late to answer from is not forgiven at all. That costs a terminal whose clock really has gained more than
two cycles: somebody must set the clock. The alternative was a wrong answer some hours later.

Moving the estimate later is always safe, so a slow clock is corrected at once, as far as drift explains it. A lead beyond
that and two cycles is refused, because it is as likely to be a server an hour ahead. That check is made once in each run and
lineage, and again when [the feed clock goes back](feed-time.md#steps), so a running terminal follows a feed that steps forward.

`clock_bound_ms` now counts in full against the two cycles. 0.1.0 capped it at one cycle, which let a wide bound hide a lag.

## What the kernel's word is worth

The kernel adds 500 µs a second to `maxerror`, and goes on calling the clock synchronised until that reaches 16 s, nine hours after
the last word from a time server. systemd-timesyncd resets it to zero at each poll. So the word is believed only up to 2 s,
and the terminal runs free from there.

## Wrong guesses

- Saving the quickest stamp's lead looked safer than forgetting it. But a clock that was set right between two runs
  then looked late by its old error, and a lineage that had run ahead spoiled the next one.
- A step of the wall clock is seen by comparing it with the local clock. A thread that loses the processor between the two
  readings sees a step that never was, so the pair is read again until it takes under a millisecond.
- The simulation demanded fresh answers from a clock that gains 26 s in each sleep. That input is identical to the second
  case above, so no terminal can pass both. It now demands a refusal.

## What is left

A slow clock and a late link at once cancel, and no terminal can know. A seeded test of 600 histories checks the rest: true age
never exceeds the claimed age by more than the clock's slowness and 300 ppm of the time spent listening.

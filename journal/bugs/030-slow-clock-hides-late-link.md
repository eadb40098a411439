# A slow terminal clock hides a late link

**It cannot be mended on a one-way link.** It comes from [the design of a terminal's time](../terminal-time.md).

**How it shows.** A terminal's clock is slow by more than `clock_bound_ms`, and its link is late by as much. Its answers are
older than they say, and with an old or empty state folder they can go backwards.

**Why.** It gets the same bytes at the same readings of its clock as a right terminal on a punctual link, which must answer.
A delay that grows no faster than a clock may drift is the same case, bit by bit. An unsynchronised terminal forgives up to
1.1 s of it an hour, since it would otherwise go stale from its own drift.

**What to do.** Synchronise the terminal's clock, or raise `clock_bound_ms` to what it may really be off by. To the terminal
it is the same as [servers whose clocks are ahead](029-all-server-clocks-wrong.md), and that expected failure shows it.

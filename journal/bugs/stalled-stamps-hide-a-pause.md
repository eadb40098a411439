# After the clocks were ahead, a server does not see its own pause

**Found by** a model tester, on three real servers. They ran briefly with clocks an hour ahead, and were restarted with the true clock.
A standby was then paused for 5 s. A read and a write were sent to it, and 4 s later another server acknowledged a later write of that field.
The old write committed over it in 4 of 4 tries, and in 2 of 4 without the read. Where the clocks had never been ahead, all 8 old writes were refused.
Release 0.5.0 does the same.

**Cause,** from reading the code. `InflightBatches::applied` gives `ReplayMeter` each version's stamp, and not its reading. After the feed clock is set back,
stamps rise by a nanosecond a version until it has caught up, which takes as long as it was ahead. So no replay counts as a lapse.
The doubt about an old `PING ALIVE` rests on the same meter. A witness's lateness and the 31 days of a closed session are judged by stamps too. Those three were not run.

**Fix.** The meter takes each version's reading of the feed clock, which runs on. It costs nothing. By reading, stalled stamps can only end a closed session early,
and a witness that hears the air late says so itself.

**Test.** `test_a_write_that_waited_out_a_pause_is_refused_after_the_clocks_were_ahead`.
